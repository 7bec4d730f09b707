# Where the time goes with wills

**The question, written before the run.** At full size, release 0.1 took 1.84 s at p99 for the first outage, and 5.8 s with later waits. Since then, [wills](wills.md) have taken the ledger's three writes off each recovery's path, and [a slow machine is stepped around](slow-machines.md). Neither has run on many hosts. Do they reach the targets of 0.4 s and 0.6 s with 4,000 clusters, and what is now the largest part? One host can't say: it holds an eighth of the members, has no real network, and has no neighbours that starve one machine and not the others.
