# A crowd in the storm

**Problem.** Every drill gave a cluster a handful of connections. So none showed that returning clients could take sound clusters down, which [a separate test did](admitting-work.md).

The customer's crowd is 21,000 clients for the storm's 120 clusters. A gateway needs two file descriptors for each, and the test host allows a process 20,000. So `storm-crowd` has two fifths of that crowd, in the same proportions. That also leaves the host about half idle before the fault.

| two runs each, in turn, on a quiet host | `storm` | `storm-crowd` |
| --- | --- | --- |
| Time to writable, p99 | 0.48, 0.45 s | 1.8, 3.2 s |
| Longest outage of a cluster that kept its quorum | 0.26, 0.24 s | 1.6, 2.6 s |
| The crowd's writes that were tried again, of over 10,000 | | 17, 63 |
| Writes that failed or were lost, leases given up, and needless recoveries | | None |

The target was twice the storm's time, and that missed it. Two things pointed at the drill itself. Clusters that kept their quorum seemed to wait as long as those that were recovered. And the crowd ran in the process that sends and times the probes, so thousands of the clients' own handshakes queued with them, on the one share of a busy host that Linux gives that process's session.

One run at a tenth of the size, with 1,000 clients on five busy cores, gave a p99 of 0.52 s. In the second after the fault, the members took 1.5 cores, the operators 1.0, the agents 0.8 and the drill 0.4.

## With the crowd in a process of its own

| one run each on a quiet host, in ms after the fault | `storm` | `storm-crowd` |
| --- | --- | --- |
| The verdict | 154 | 172 |
| The last recovered member serves, by the operators' timeline | 312 | 322 |
| The first write, for half of the clusters and for the last | 283, 673 | 317, 556 |
| Later waits, at most | 0 | 539 |
| Time to writable, p99 | 673 | 915 |
| The host was idle meanwhile | 36% | 24% |

So a crowd hardly slows the recovery itself. What it adds is a later wait of about half a second in a tenth of the clusters, and just as much in those that kept their quorum, while the returning clients take the host's cores. Wills came between the two measurements, so the gain can't be given to the new process alone. The earlier figures were not measured again with wills.

A returning client is no cheaper than it was. It took 3 ms of a member's CPU on a busy host, with its watch and its lease. The handshake is a fifth of that, and nothing else is more than the collector's sixth.

## A crowd must not be chased

Once members stepped aside by themselves when slow, a zone's death under 6,000 clients left one cluster with no write for 10.7 s, where it had been 1 s. In a second run, the gateway's log showed crowds moved off members that called themselves slow, even before the fault. A dozen members shared each core, so none used enough of it to take the load for its own. Each move then made the next member slow. Two changes answer that. A member does not step aside for want of CPU while a crowd of its clients connects, and the gateway leaves a crowd with a slow member for about as long as its handshakes would take. With the second alone, the longest time with no write on a very busy host fell from 4.0 to 2.1 s, in one run of each.
