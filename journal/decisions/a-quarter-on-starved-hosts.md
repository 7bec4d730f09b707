# A quarter of the fleet, after the work on starved hosts

**The question, written before the run.** [The last full run](where-the-time-goes-with-wills.md) was not valid: it had 27 needless recoveries, and its mirrors never stopped moving. [Both have been worked on](starved-hosts.md), with modelled hosts. Are they gone on real ones, is a run valid, and what is its p99 with later waits? One host can't say, since it has no neighbours that starve one machine and not the others. A quarter of `harborline`, with as many members on each host, is the most that the budget for hosts allows.

**The run is valid, and had no needless recovery. Its p99 is 2.1 s, which misses the target of 0.6 s. It is a quarter of the fleet, so it replaces no figure for the whole.** None of 1,170,520 acknowledged writes was lost.

## The run

It ran commit aaaeb3b8 once, with seed 853: 1,002 clusters, 4,258 members on 252 machines, and 7,500 writes/s. It took 71 VMs with 521 cores, and 72 core-hours. One rehearsal took 4 more. A surviving host had eight cores and four machines, as in the full runs. The three operators had whole hosts for a quarter of the work, and the scheduler its full rate, so **whatever waits for those is flattered.** Traffic passed through tunnels on the VMs' own cores.

Before the fleet was loaded, two busy threads on each VM lost 0 to 13% of their time. Under the fleet, the hosts were far more starved than that, and somewhat less than last time. So that probe foretells little.

| | the last full run | this quarter |
| --- | --- | --- |
| CPU withheld from the median surviving host: in the first outage, and from 10 to 100 s | 10%, 15% | 8%, 12% |
| Surviving hosts that lost over 30% in the first outage | 45 of 168 | 5 of 42 |
| Round trip before the fault: p50, p90 and p99, ms | 3.0, 14, 56 | 3.0, 13, 65 |
| Sync, the same | 0.5, 3.1, 21 | 0.5, 3.1, 23 |
| Needless recoveries | 27 | **0** |
| Recovered by their wills | 596 of 600 | 151 of 151 |
| Machines that were slow at some time, and the most at once | 942 and 533 of 1,008 | 77 and 25 of 252 |
| Standbys made before the fault, and needed | At least 3,382, and 1,200 | 334 and 302 |
| Clusters that were changing their mirrors at the last look, 3 to 4 minutes after the fault | 64 | 1 |

At the last run's rate, a quarter would have had about seven needless recoveries. But fewer hosts were badly starved here, so one run does not show that they can't happen.

**Mirrors move far less, and have not stopped.** Once the zone had gone, every cluster needed a mirror, and so two standbys. The operators made 2,012 in the first minute, and 384 in the next two. One of the drill's eight shards ran until 170 s after the fault, and the others ended at 114 to 150 s, when they too had found all their mirrors in place.

## (a) The time, and the least possible

| seconds: p50 / p99 / last | the last full run, which was not valid | this quarter | least possible |
| --- | --- | --- | --- |
| **Lost quorum (151), in all** | 0.58 / 11.1 / 44.7 | **0.33 / 2.1 / 3.0** | 0.17 |
| First outage | 0.54 / 2.9 / 43.8 | 0.32 / 0.74 / 0.81 | 0.17 |
| Later waits | 0 / 4.8 / 16.2 | 0 / 1.8 / 2.3 | 0 |
| In all, without those that a client's own starved host explains | 0.57 / 9.7 / 44.7 | 0.33 / 2.1 / 2.1 | 0.17 |
| **Kept quorum (851), in all** | 0.36 / 20.4 / 109 | **0.28 / 2.8 / 4.7** | 0.17 |
| First outage | 0.32 / 8.1 / 46.5 | 0.27 / 0.51 / 0.99 | 0.17 |
| Later waits | 0 / 14.8 / 62.6 | 0 / 2.5 / 4.5 | 0 |
| In all, without those that a client's own starved host explains | 0.35 / 15.7 / 86.1 | 0.28 / 2.7 / 4.5 | 0.17 |
| Full size | 171 / 288 / 323 | 47 / 67 / 94 | Not counted |

The least is the wait of 150 ms before a verdict, and then three calls of 5.9 ms and a sync for a recovery, or four and two for an election. Over 151 clusters, the p99 is the second slowest.

Writes of the clusters that kept quorum took 11 ms at p50 and 73 at p99 before the fault, and 17 and 145 in the repair. Before the fault the product used 76 cores and 112 GB, which is a quarter of the full fleet's 300 cores.

## (b) Phases

| ms after the fault, lost quorum | half | 90% | last | its own length, p50 and p99 |
| --- | --- | --- | --- | --- |
| Verdict | 160 | 160 | 160 | 160, 160 |
| Will in effect | 182 | 184 | 184 | 22, 24 |
| Sealed | 204 | 244 | 339 | 19, 148 |
| Started | 272 | 348 | 594 | 59, 353 |
| Serving | 279 | 366 | 764 | 3, 121 |
| **First write** | **322** | **449** | **806** | 36, 392 |
| Opened in the ledger, which no client waits for | 515 | 636 | 959 | |
| Two voters | 3,502 | 11,658 | 16,724 | |
| Full size | 15,546 | 20,083 | 64,383 | |

The step from the verdict to the will took 22 ms, where the full run had 184. That write has been worked on since, but it also carries a quarter of the load here.

## (c) What the hosts did until the 90%, at 0.45 s

| % of the cores | computing | kernel and sending | withheld | on disk | idle | disk busy |
| --- | --- | --- | --- | --- | --- | --- |
| The median host | 25 | 20 | 4 | 1 | 50 | 1 |
| The five busiest, all survivors | 15 to 30 | 20 to 32 | 20 to 51 | 2 to 3 | 10 to 19 | 51 to 74 |

No host of those dropped a packet. The first 90% waited for the verdict (49% of their time), members and keepers (30%), the client (13%) and the ledger (7%).

## (d) Why the last were last

The last tenth that lost quorum lost their extra time in later waits (66%), before the first write (13%), and in starting (12%). For those that kept quorum, later waits were 92%.

Later waits hit 8 clusters that lost quorum and 77 that kept it. They came in rows of 0.25 to 1 s. For seven of the twelve worst, the row began 20 to 22 s after the fault, while most clusters were still short of voters, and five of the six worst that kept quorum had three members. We infer that one or two hosts were starved then, and that each of those clusters needed a voter or a mirror there. We did not match each wait to its host. Members stepped aside about 1,800 times.

## What stands in the way

1. **A cluster with no voter to spare waits for a starved host,** until its repair gives it one. That makes the p99 2.1 s and not 0.74.
2. **The first outage's p99 misses 0.4 s too.** Its slowest steps were the start of the new generation and the client's first write, each with a p99 of over 0.35 s.
3. `harborline` itself still needs a valid run with wills.
