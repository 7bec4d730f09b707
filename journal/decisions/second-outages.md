# Second outages beside large clusters

**Problem.** In one run of `storm-mixed-sizes`, 18 small clusters went out a second time. Its logs were not kept. We suspected hash comparisons, a third
joiner, hand-overs and the shared disk.

We ran the scenario three more times with seed 1, on a busy 32-core AMD EPYC VM with one ext4 disk, beside a process that synced a file 20 times a second.

| | syncs of over 0.15 s after the fault, in all | the worst | write p99 in the repair, of clusters that kept quorum | second outages | p99 to writable |
| --- | --- | --- | --- | --- | --- |
| 370854b | 4.9 s | 1.08 s | 1.11 s | 1 | 20.0 s |
| b696570 | 4.0 s | 0.57 s | 0.96 s | 0 | 18.6 s |
| With the change in 371027d | 0.6 s | 0.22 s | 0.36 s | 0 | 20.7 s |

In the first two, each stall began when a 2 GB volume was attached, and lasted as long as its read-ahead. The one second outage began in such a
stall. No leader was asked to hand over, and comparisons and joins at other times caused no stall. A write needs a few syncs in turn, and times out after 2 s. So
the read-ahead is the cause of the one that we saw, and very likely of the 18, which we did not see again.

## The read-ahead

It had 8 threads fault in 16 MiB each, and the kernel read further ahead of each. Every sync waited behind that. On a cold file of 2.7 GB, three times each:

| in flight | time, s | worst sync, ms |
| --- | --- | --- |
| 8 x 16 MiB | 1.0 to 1.4 | 70 to 343 |
| 4 x 4 MiB | 1.5 to 1.7 | 21 to 32 |
| 8 x 1 MiB | 1.5 to 1.6 | 12 to 19 |
| **4 x 1 MiB** | 1.7 to 1.8 | 4 to 9 |

It now gives advice for exactly its chunk and waits for that. It takes half a second longer, most of which passes during the scheduler's start. The volume's own
seal and rewrite had waited too: the third volumes' rewrites fell from 1.1 and 1.2 s to 0.07 s. The two large clusters' boots from moved volumes took 6.9 and
10.0 s, against 7.9 and 8.1 s before; on this host that does not show whether they are slower.

A run with one 1.1 GB cluster among twelve showed no stall at all, and nearly made us drop the disk as a suspect.

## What is left

etcd's own boot maps its database with the kernel's read-ahead, which is the likely source of the remaining 0.2 s. A backup's spool is written with no pacing, and
syncing 2.7 GB at once stalled other syncs for 0.2 to 0.35 s. Real volumes share a machine's link to its storage, and not one disk for the whole fleet.
