# Where the time goes with wills

**The question, written before the run.** At full size, release 0.1 took 1.84 s at p99 for the first outage, and 5.8 s with later waits. Since then, [wills](wills.md) have taken the ledger's three writes off each recovery's path, and [a slow machine is stepped around](slow-machines.md). Neither has run on many hosts. Do they reach the targets of 0.4 s and 0.6 s with 4,000 clusters, and what is now the largest part? One host can't say: it holds an eighth of the members, has no real network, and has no neighbours that starve one machine and not the others.

**The run is not valid, so it has no p99 and replaces no figure.** It failed for two reasons.

- Fifteen clusters that had kept their quorum went to a new generation, which the drill counts as a failure.
- Two of the drill's 32 shards had not settled when the hosts had to be given back, 465 s after the fault. So 250 clusters were never checked, and 37 of those had lost quorum.

The other 30 shards found no lost write among 9,117,869 that were acknowledged, and no wrong answer. Their figures follow, since they show where the time went. They would miss both targets by far.

## The run

It ran commit 9972b86e with seed 852, on 255 VMs with 2,006 cores, laid out like [the run of 0.1](where-the-time-goes-in-0.1.md). It took 625 core-hours, and two rehearsals took 8.5. Traffic passed through tunnels on the VMs' own cores, and their clocks agreed within 12 ms. `drill merge` refuses a run with shards missing, so the 30 were numbered afresh for it.

**The VMs were far more starved than last time,** so the two runs do not compare the two builds.

| | 0.1 | this run |
| --- | --- | --- |
| CPU withheld from the median surviving host in the first outage | 1% | 10% |
| The same in the repair, from 10 to 100 s | 3% | 15% |
| Surviving hosts that lost over 30% in the first outage | Not counted | 45 of 168 |
| Round trip before the fault: p50, p90 and p99, ms | 2.2, 4.7, 14 | 3.0, 14, 56 |
| Sync, the same | 0.5, 1.0, 3.9 | 0.5, 3.1, 21 |

A first start was called off after 14 s of traffic and before its fault, because one shard was not ready in time. The drill was then started again on the same fleet, with a new seed.

## (a) The time, and the least possible

| seconds: p50 / p99 / last | 0.1 | this run, 30 shards | least possible |
| --- | --- | --- | --- |
| **Lost quorum (563 of 600), in all** | 1.33 / 5.8 / 11.0 | 0.58 / 11.1 / 44.7 | 0.16 |
| First outage | 1.27 / 1.84 / 1.96 | 0.54 / 2.9 / 43.8 | 0.16 |
| Later waits | | 0 / 4.8 / 16.2 | 0 |
| Those that a client's own starved host explains | | 0 / 0.74 / 2.8 | 0 |
| In all, without those | | 0.57 / 9.7 / 44.7 | 0.16 |
| **Kept quorum (3,187 of 3,400), in all** | 0.32 / 6.3 / 12.2 | 0.36 / 20.4 / 109 | 0.17 |
| First outage | 0.31 / 0.44 / 2.07 | 0.32 / 8.1 / 46.5 | 0.17 |
| Later waits | | 0 / 14.8 / 62.6 | 0 |
| Those that a client's own starved host explains | | 0 / 1.9 / 24.3 | 0 |
| In all, without those | | 0.35 / 15.7 / 86.1 | 0.17 |
| Full size | 88 / 125 / 139 | 171 / 288 / 323 | 115 |

The least is the wait of 150 ms before a verdict, and then three calls of 4 ms and a sync for a recovery, or four and two for an election. The least for full size is the earlier run's count of moves. An outage ends only when 10 s of unbroken probes begin, so a first outage of 43.8 s is of a cluster that served after 2.9 s and kept stalling.

| | 0.1 | this run |
| --- | --- | --- |
| The product's cores and memory under traffic, before the fault | 295 and 450 GB | 300 and 418 GB |
| The same with no traffic | | 118 and 418 GB |
| Writes of clusters that kept quorum, p50 / p99 in ms: before the fault | 10 / 62 | 11 / 85 |
| The same in the repair | 15 / 108 | 19 / 225 |

## (b) Phases

**596 of the 600 recovered by their wills,** by the operators' logs. The operators recovered the other four hot, in 0.6 to 2.4 s.

- Two had changed a mirror less than a second before the fault. We infer that their new wills were not ready.
- One heir declined, since it still heard a majority. We did not trace why.
- One went straight to the operator's path, and its log does not say why.

| ms after the fault, lost quorum | half | 90% | last | its own length, p50 | 0.1: half, 90% and last |
| --- | --- | --- | --- | --- | --- |
| Verdict | 172 | 322 | 322 | 172 | 169 to 237 |
| Will in effect | 355 | 485 | 2,577 | 184 | |
| Sealed | 404 | 518 | 2,256 | 16 | 670, 900, 945 |
| Started | 470 | 592 | 2,339 | 39 | 936, 1,257, 1,681 |
| Serving | 481 | 657 | 2,994 | 2 | 1,253, 1,740, 1,805 |
| **First write** | **542** | **911** | **43,802** | 44 | 1,236, 1,735, 1,849 |
| Opened in the ledger, which no client of an heir waits for | 1,028 | 1,506 | 4,353 | | 1,195, 1,709, 1,778 |
| Two voters | 5,460 | 21,537 | 41,042 | | 7,100 at half, 50,900 at last |
| Full size | 89,670 | 141,490 | 296,963 | | 50,900, 57,400, 98,100 |

Clusters that kept quorum had their first write after 316, 564 and 46,454 ms, and were at full size after 175, 201 and 323 s.

## (c) What the hosts did until the 90%, at 0.91 s

| % of 8 cores | computing | kernel and sending | withheld | idle | disk busy | packets out/s | dropped |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One operator | 36 | 20 | 7 | 36 | 11 | 21,600 | 0 |
| The other operator | 30 | 20 | 5 | 45 | 6 | 17,300 | 0 |
| Gateways and clients, median host | 12 | 18 | 7 | 64 | 0 | 7,300 | 0 |
| Members, median host | 19 | 24 | 10 | 42 | 40 | 10,500 | 0 |
| Members, the highest in each column | 34 | 37 | 75 | 73 | 90 | 18,300 | 0 |

The first 90% waited for the verdict (36% of their time), the ledger (36%), members and keepers (16%) and the client (13%).

**For the typical cluster, the largest part is now the step from the verdict to the will's being in effect: 184 ms of 542.** It is one write of the ledger, which took 23 ms in the rehearsal with 40 clusters. The zone again fell in pieces. One operator judged 19 racks down in six steps between 136 and 173 ms, and the last two racks and the zone only at 315 ms. Its two writes of a verdict returned after 240 and 130 ms. The operators were not short of CPU, and we did not trace the time inside those writes, or why two racks were late.

## (d) Why the last were last

**For the p99, the largest part is waiting for a starved machine that a cluster can't do without.**

| CPU withheld from the source's host in the first 0.9 s | clusters | first outage: p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| Under 10% | 309 | 506 | 676 | 1,082 |
| 10 to 30% | 130 | 526 | 970 | 2,001 |
| Over 30% | 124 | 708 | 1,257 | 25,641 |

Even the first row misses the target of 0.4 s at its median. The last tenth lost their extra time in later waits (48%), between serving and a steady first write (37%), and before the will was in effect (9%).

- **An heir on a starved host is waited for.** The three longest first outages had heirs on hosts that lost 69 to 77% of their CPU. In the two that we read, the word timed out and was sent again, and the cluster then had that heir as its only voter.
- **Stepping aside did not remove the later waits.** They hit 123 clusters that lost quorum and 876 that kept it. Members stepped aside about 5,900 times after the fault. But after a zone's loss, many clusters have only a bare majority until their repair, and that needs every voter. Clusters of three were 55% of the last tenth that kept quorum, against 33% of the others.
- **There were 27 needless recoveries,** from 6 to 160 s after the fault: the 15 above, and 12 second ones. Each was closed for having no quorum, and none lost a write. In the three bursts that we read, a machine that was alive had been judged silent less than 0.2 s before. The two operators together logged 280 such silences after the fault, and the longest gap in the pings between surviving hosts was 1.1 s.
- **Mirrors did not stop moving.** 942 of the 1,008 machines were judged slow at some time, and 446 to 533 at once whenever we looked. Before the fault, the two operators whose logs we have made 3,382 standbys, where the whole fleet needs 1,200. Four minutes after it, 64 clusters were changing their mirrors. We infer that this is also what kept the two shards from settling, since all of their clusters were writable and at full size.
- **Full size took twice as long at the median.** We did not divide that among the starved hosts, the pacing of repairs and the moves of mirrors.

The first rehearsal had failed the same check, with 3 of 34 clusters. Its hosts had two cores and no idle time, one rack was judged sick, and we put it down to that. The second, on hosts with eight cores, passed with a p99 of 0.48 s over six clusters. But single VMs lost 40 to 70% of their CPU in both, and we should have taken that as a warning.

## What stands in the way

1. We infer that a cluster with a bare majority is recovered when one of its voters is silent for about a second. On such hosts, that makes a run invalid.
2. About half of the machines counted as slow at once, and mirrors and standbys kept moving as that set changed.
3. A will is kept by an heir whose machine is starved.
4. The verdict's write costs 184 ms at this size. A will would have to be in effect by about 0.2 s to meet 0.4 s. [Three causes have been removed since](from-verdict-to-will.md).

`harborline` still needs a valid run with wills. Measure the hosts' withheld time before loading the fleet, and allow for a repair that takes over five minutes.
