# Liveness per machine

**Problem.** 17,000 members that each renew a lease and send a status make an operator's view minutes
old under load. And an agent that reports for 17 volumes must not fall silent because one of them hangs:
its whole machine would look dead.

## Reports

A report is the difference between the agent's newest state and the last one sent to this operator.
A failure makes the next one full. A change other than a floor, size or latency is sent at once; the
rest waits for the 250 ms beat. Each was at first a call of its own, and now goes in
[a stream](report-streams.md).

Reports are built from memory alone. Each volume has one goroutine that looks at its disk, and the age
of that goroutine's unfinished look is what gets reported as `unchecked`. A system call can't be
cancelled, so a hung volume is bounded instead: one piece of work and four looks. The test replaces a
manifest with a FIFO, and recovers another cluster on the same machine meanwhile.

New volumes are found by listing one directory on the beat. inotify would be sooner, but allows a user
128 instances by default, and a local fleet runs dozens of agents. A command looks at its volume
directly, so only the prefetch and the certificate wait for the beat.

## Leases

One request covers every member on the machine, six times a lease. The agent asks the operator that
last answered, and asks the next as well after 250 ms, so a dead one costs a quarter of a second once.
Waiting out a time-out for each would add seconds to every recovery from a zone loss, since a third of
the agents would begin with the operator that died.

When an operator says that a generation has opened, the agent must ask that operator, the only one known
to be alive. It has a list of addresses and the caller has a name, so it learns which is which from the
certificates of its earlier connections, and asks all at once if it hasn't met the caller. It then
waits only for the members that had no lease, so a paused neighbour doesn't hold up an opening gate.
That takes 1 to 4 ms against an operator that answers at once.

## A member that has lost its files

etcd goes on acknowledging writes to a deleted log. Comparing inodes does not show it, because etcd
replaces its own database after a snapshot or a defragmentation, and deletes old segments. The agent
asks a different question: does the process hold a file open for writing that is deleted or outside its
data directory, with no replacement open? It lists the descriptors only when a known file's path has
changed, and kills after three such findings in a row.
