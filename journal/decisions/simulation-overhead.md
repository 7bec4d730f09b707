# Keeping the simulation's own cost out of the number

**Problem.** A call should take its drawn latency and no more. In the first run with 510 members on one
disk, calls that should take 1 to 4 s took up to 60 s. A sync took 200 ms there, and the scheduler kept
its state in bbolt, whose `Batch` starts a new commit on a timer however long the last one takes.

| option | outcome |
| --- | --- |
| bbolt with `Batch` | Up to 60 s a call |
| bbolt with a group commit | Ends the pile-up, but leaves two syncs after each call's latency, and the disk host made several more |
| Start the real work a second early, and hold the reply | Not built. An agent would see its volume or placement early, and the operator could act on that |
| **An appended journal, synced in the background on one host** | Chosen |

An appended line survives the process's crash with no sync, and on one host only a real power loss
can do worse. With many hosts, where one can lose power alone, each move is still synced. Dropping a
volume from the page cache uses `sync_file_range`, which does not wait for the file system's journal.
With no limits the scheduler now makes 6,400 calls/s over 17,000 volumes. `sim counters` reports how
far calls outlasted their latency, so that this can't come back unseen.

**Duplicates.** Calls on one volume run one after another. Otherwise a caller could send each detach
twice and take the quicker draw, which no storage driver allows. The first version woke every waiter
at each turn and kept no order; a test with 4,400 duplicates did not finish in 100 s. They now form a line.

**Copies between members.** The world allows 125 MB/s a machine, but etcd sends a snapshot straight to
its peer, over loopback at about 1 GB/s (500 MB in 0.45 s between stand-ins). That would flatter the
time to full size of anything that replaces a member. A relay on the peer port would slow every Raft
message. Instead the host watches for etcd's temporary snapshot file with inotify, and sets
`SO_MAX_PACING_RATE` on the sender's sockets while it grows. A real 259 MB snapshot arrived at
124 MB/s, and two stand-in copies from one machine took 2.04 s for 250 MB. Copies that end within a few
tens of milliseconds are counted but not slowed.
