# A crowd in the storm

**Problem.** Every drill gave a cluster a handful of connections. So none showed that returning clients could take sound clusters down, which [a separate test did](admitting-work.md).

The customer's crowd is 21,000 clients for the storm's 120 clusters. A gateway needs two file descriptors for each, and the test host allows a process 20,000. So `storm-crowd` has two fifths of that crowd, in the same proportions. That also leaves the host about half idle before the fault.

| two runs each, in turn, on a quiet host | `storm` | `storm-crowd` |
| --- | --- | --- |
| Time to writable, p99 | 0.48, 0.45 s | 1.8, 3.2 s |
| Longest outage of a cluster that kept its quorum | 0.26, 0.24 s | 1.6, 2.6 s |
| The crowd's writes that were tried again, of over 10,000 | | 17, 63 |
| Writes that failed or were lost, leases given up, and needless recoveries | | None |

The target was twice the storm's time, and it is missed. **The cause has not been measured.** Two things point at the drill itself. Clusters that kept their quorum seemed to wait as long as those that were recovered. And the crowd runs in the process that sends and times the probes, so thousands of the clients' own handshakes queue with them, on the one share of a busy host that Linux gives that process's session.

One run at a tenth of the size, with 1,000 clients on five busy cores, gave a p99 of 0.52 s. In the second after the fault, the members took 1.5 cores, the operators 1.0, the agents 0.8 and the drill 0.4.

The next step is to run the crowd in processes of its own, or on other hosts, and to compare the operator's timeline of each recovery with what the probes saw. If the recoveries themselves turn out to be slow, the members that kept their quorum should hold new handshakes back for the half second in which they already yield the CPU.

## What was left for later

- **Repairs don't look at load.** With admission alone, the repair after a zone's death at 60% of the capacity left 74 to 92% of the goodput in its worst 5 s, against an aim of 90%. Each member's queue already knows when its calls wait, so that could be reported, and hold back a third voter. Repairs would also have to be staggered, or all would begin before any showed its cost.
- **A disk is not shared fairly among tenants,** and a cluster's spec has no limits.
