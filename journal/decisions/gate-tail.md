# The write p99 under load

**Problem.** On a busy host, runs of `BenchmarkGate` differed by more than the 10% that the target allows. On a quiet one,
the p99 of 64 writers was 131 to 141% of split etcd's in all six runs. (*Split* is stock etcd with gRPC on a port of its own.)

We suspected the gate's checks least, and four of our own settings most: the database's batch, the small log segments, whose
cut takes three syncs, the early snapshot marks, and the limit on cores. Medians of four runs of 3 s, on a quiet 32-core EPYC VM:

| variant | puts/s | p99, ms |
| --- | --- | --- |
| Stock etcd | 9,050 | 14.4 |
| Split | 9,860 | 13.6 |
| Split, with the member's 1 ms of timer slack | 8,980 | 14.1 |
| Ours: a commit every 2,500 changes | 8,880 | 20.2 |
| The same, with 64 MB segments | 8,620 | 20.0 |
| Every 1,000 changes | 8,720 | 15.1 |
| Every 400 | 8,590 | 14.2 |
| Every 1,000, `GOGC=200` | 8,940 | 14.9 |
| Every 1,000, 64 MB segments | 8,580 | 15.0 |
| That, with rare marks and more cores | 8,430 | 15.5 |
| Every 1,000, 64 MB segments, no slack | 9,500 | 13.9 |

**The tail was the batch.** Each commit holds up all 64 writers, which is 2.5% of the writes, so its length was the p99. It is now 1,000
changes. A limit of 10,000 might also have passed, by making the stall too rare for a p99 to see. We did not want that.

**The benchmark had flattered us.** It started stock etcd the way that a member is started, with timer slack, which cost it 9%. The likely
cause is that an idle Go processor sleeps for 3 µs before it takes work from a busy one. Stock etcd now runs as it comes, and a member with more
than one core takes the slack off its working threads. A quiet member keeps it.

With both changes, three runs gave 91 to 106% of split etcd's throughput and 89 to 112% of its p99, with medians of 104% and 95%. No check
of the gate's was changed. The segments, marks, cores and collector were all wrong guesses.

## An idle watch ended after 3.5 s

A stream was meant to outlast 10 s of outage. One on a survivor ended in a slow recovery, with "can't prove that its cluster has a quorum", and 24 more runs did
not repeat it. The stream's check gave its round only 3.5 s, on the reasoning that two earlier checks had seen none succeed. In an idle cluster none had been
tried. If the check began in the second before the member missed its leader, the gate was still open, and 3.5 s was all that it got. A test in virtual time that
starts the outage at each quarter second finds it at once. A round that fails while the gate is shut now goes back to waiting for the gate.
