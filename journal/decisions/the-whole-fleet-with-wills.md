# The whole fleet, with wills

**The question, written before the run.** `harborline` has never had a valid run with wills. [The last try](where-the-time-goes-with-wills.md) had needless recoveries, and its mirrors never stopped moving. [A quarter](a-quarter-on-starved-hosts.md) has neither, but its operators, its ledger and its scheduler have only a quarter of their load. Is a run of all 4,000 clusters valid, what is its p99 against the target of 0.6 s, and where does the time go? No smaller fleet can say.

We call it off if the traffic has not begun 11 minutes after the hosts were asked for, and give them back after 19 minutes in any case. If time is left, we then ask how many false verdicts `suspectAfter: 60ms` brings on the same hosts.

**The run is valid. Its p99 is 2.5 s, which misses the target of 0.6 s.** None of 7,999,952 acknowledged writes was lost, no cluster was recovered needlessly, and no place was wrongly judged down or sick. Of the 600 clusters that lost their quorum, 126 waited at most 0.4 s in all, 455 at most 0.6 s, and 567 at most 1 s.

## The run

It ran commit a7aa7b0d once, with default settings and seed 858, on 254 VMs with 2,000 cores. That took 521 core-hours, with the question of `60ms`. Traffic passed through tunnels on the VMs' own cores, and their clocks were within 19 ms of the first host's. The build had [timers](where-the-fleet-breaks.md#matching-a-wait-to-a-host) that log each slow write and change no decision.

**It is valid by a lighter check of mirrors than the earlier runs had.** Since 5ca8cd89, a shard must see each of its clusters with no mirror or will on the move, but no longer all at the same look. No check of data changed. We can't say that the run would have passed the old check. In 31 of the 32 shards nothing was on the move at the last look, one cluster of the other was, and over two minutes of the grace were left. But the earlier looks were not recorded.

**The hosts were not those of release 0.1's run, so the two are no pair.**

| | 0.1 | the run that was not valid | this run |
| --- | --- | --- | --- |
| CPU withheld from the median surviving host: in the first outage, and from 10 to 100 s | 1%, 3% | 10%, 15% | 4%, 6% |
| Surviving hosts that lost over 30% in the first outage, of 168 | Not counted | 45 | 13 |
| Round trip before the fault: p50, p90 and p99, ms | 2.2, 4.7, 14 | 3.0, 14, 56 | 2.5, 9.2, 40 |
| Sync, the same | 0.5, 1.0, 3.9 | 0.5, 3.1, 21 | 0.6, 2.0, 12 |
| The product's cores and memory before the fault | 295, 450 GB | 300, 418 GB | 341, 443 GB |

## (a) The time, and the least possible

| seconds: p50 / p99 / last | 0.1 | this run | least possible |
| --- | --- | --- | --- |
| **Lost quorum (600), in all** | 1.33 / 5.8 / 11.0 | **0.47 / 2.5 / 22.1** | 0.17 |
| First outage | 1.27 / 1.84 / 1.96 | 0.45 / 2.0 / 15.4 | 0.17 |
| Later waits | | 0 / 1.0 / 13.9 | 0 |
| Those that a client's own starved host explains | | 0 / 0.56 / 0.80 | 0 |
| In all, without those | | 0.46 / 2.5 / 21.8 | 0.17 |
| **Kept quorum (3,400), in all** | 0.32 / 6.3 / 12.2 | **0.35 / 4.5 / 85.8** | 0.17 |
| First outage | 0.31 / 0.44 / 2.07 | 0.33 / 0.87 / 64.3 | 0.17 |
| Later waits | | 0 / 3.7 / 28.4 | 0 |
| Those that a client's own starved host explains | | 0 / 0.78 / 5.3 | 0 |
| In all, without those | | 0.34 / 3.6 / 85.8 | 0.17 |
| Full size | 88 / 125 / 139 | 132 / 226 / 252 | 115 |

The least is the wait of 150 ms before a verdict, and then three calls of 5.5 ms and a sync for a recovery, or four and two for an election. For full size it is the scheduler's time for 5,375 moves. So the typical recovery is three times as quick as in 0.1, but **the slowest clusters, the p99 of the first outage, and the time to full size are all worse.**

| writes, ms: p50 / p99, with a failure as 2,000 | before | first outage | repair | after |
| --- | --- | --- | --- | --- |
| Lost quorum | 17 / 183 | 373 / 2,000 | 16 / 93 | 15 / 56 |
| Kept quorum | 13 / 129 | 905 / 2,000 | 17 / 195 | 15 / 71 |

## (b) Phases

596 of the 600 recovered by their wills.

| ms after the fault, lost quorum | half | 90% | last | its own length, p50 and p99 |
| --- | --- | --- | --- | --- |
| Verdict | 197 | 206 | 206 | 197, 206 |
| Will in effect | 259 | 331 | 1,897 | 62, 753 |
| Sealed | 308 | 390 | 7,540 | 30, 303 |
| Started | 383 | 492 | 11,430 | 62, 351 |
| Serving | 392 | 526 | 13,685 | 4, 182 |
| **First write** | **447** | **633** | **15,393** | 54, 434 |
| Opened in the ledger, which no client of an heir waits for | 931 | 1,683 | 11,456 | |
| Two voters | 8,696 | 24,890 | 37,751 | |
| Full size | 73,662 | 128,656 | 245,687 | |

Clusters that kept quorum had their first write after 325, 478 and 64,349 ms, and were at full size after 142, 162 and 252 s. The zone fell in four or five pieces at each operator, from 141 to 206 ms. The step from the verdict to the will took 62 ms, where the last full run had 184.

## (c) What the hosts did until the 90%, at 0.63 s

| % of 8 cores | computing | kernel and sending | withheld | on disk | idle | disk busy | dropped packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One operator | 32 | 21 | 0 | 0 | 47 | 3 | 0 |
| The other operator | 36 | 25 | 4 | 1 | 35 | 9 | 0 |
| Gateways and clients, the median of each column | 15 | 19 | 5 | 0 | 59 | 1 | 0 |
| Surviving members, the same | 25 | 30 | 5 | 3 | 34 | 50 | 0 |
| The five busiest hosts, all survivors | 14 to 34 | 14 to 30 | 34 to 67 | 2 to 3 | 2 to 6 | 74 to 93 | 0 |

The first 90% waited for the verdict (42% of their time), members and keepers (25%), the ledger (18%) and the client (13%).

## (d) Why the last were last

**One host of the 168 made the worst of the tail.** It lost 20 to 55% of its CPU, and had only 3 to 10% idle for over two minutes. A round trip to it took 46 ms at the median and 0.3 s at p99, and a sync 10 and 140 ms. Its machines were judged slow 9 to 15 s before the fault. The scenario turns `rebalance` off, so no member left them.

The ten longest first outages of clusters that lost quorum:

| clusters | first outage, s | why |
| --- | --- | --- |
| 4 | 5.5 to 15.4 | Their only survivor was on that host. In the two logs that we read, the heir declined its will after about 2 s, since it still heard a majority. We infer that it was reading the dead voters' last packets late. An operator then recovered each, step by step, on the same host |
| 2 | 1.8 and 2.0 | The heir was on a calm host, but took 1.1 and 1.3 s to open. Each had a standby on one other starved host |
| 2 | 2.1 and 2.9 | Both served after 0.3 s. One was charged for a slow probe at 2.5 s, with a starved voter and a starved client. The other's second survivor rejoined only after 1.3 s, and we did not trace its client |
| 2 | 1.2 | Not traced |

The p99 is the seventh slowest, so those few set it. Without the four on that host, the p99 in all would be 1.8 s, and the last 3.3 s. The cluster that waited 86 s had kept its quorum. It was one of the busiest, with about 350 requests a second, and one of its three remaining voters was on that host. It refused 8,469 of them as too many. Its first outage counts until 10 s of probes in a row succeed.

| CPU withheld from the heir's host, without that one | clusters | first outage: p50, ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| Under 10% | 433 | 432 | 559 | 1,220 |
| 10 to 30% | 138 | 492 | 672 | 1,041 |
| Over 30% | 25 | 754 | 931 | 1,188 |

Each later wait was matched to the host that it waited for:

| share of the time | lost quorum: 178 waits, 78 s | kept quorum: 2,084 waits, 847 s |
| --- | --- | --- |
| The leader's host | 53% | 41% |
| A follower that the quorum needed | 3% | 41% |
| The follower that the client called | 20% | 5% |
| A mirror's keeper | 3% | 2% |
| The client's own host | 17% | 9% |
| An election, or not matched | 4% | 2% |
| That host lost over 30% of its CPU at the time | 94% | 88% |
| It was that one worst host | 49% | 42% |
| The cluster had no voter to spare | 57% | 70% |

### Why full size took 252 s

Nine in ten were whole after 161 s, and 131 clusters took over 180 s. The scheduler was not the limit: from 40 to 80 s it got under a quarter of the calls that it allows.

**The two operators handed the clusters back and forth.** They share the clusters among those that are cut off from the fewest machines, so a difference of one machine gives all 4,000 to one operator. They were cut off from 0 to 4, and we infer that those were the worst host's four. The shares changed 9 times between 13 and 59 s, and 9 more between 176 and 190 s.

An operator that takes a cluster over has none of its timers. A cluster that kept its quorum waits 30 s for its zone to return before it moves a voter, and began that wait again each time. From the first logged wait to the end of the volume's detach took 66 s at the median and 104 s at p90. The straggler that we read was told to wait at 52, 141 and 156 s, and five more times from 178 to 191 s, and moved at 221 s. The handovers don't explain its two restarts at 141 and 156 s, which followed a moment with no leader.

## With `suspectAfter: 60ms`

The budget allowed no second fleet, and so no zone's death. On the repaired fleet we set `60ms`, sent the same traffic for 30 s, and killed one rack, with seed 859. It happened to be the rack of the worst host. We allowed only 25 s to settle, and have no such run with the default to compare.

**It was worse than a whole zone's death by default.** The verdict came after 69 ms, but the 373 clusters that were hit had their first write after 0.71 s at the median and 1.4 s at p99. The operators took healthy machines for lost in a burst, each of which is a write of the ledger, and those writes took 0.2 to 0.7 s. Three clusters that had their quorum were recovered needlessly. In the 30 s before the fault each operator logged about 80 silences of single machines, against about 35 by default. No rack was wrongly judged down, and none of 1,687,095 acknowledged writes was lost.

## Commands on 4,000 real clusters

Each ran three times from a host of its own, just after the run, with no traffic, and with the zone and its operator still dead.

| command | ms |
| --- | --- |
| `status` | 621, 376, 266 |
| `list` | 1,233, 726, 1,093 |
| `top` | 345, 342, 123 |
| `usage`, for an hour | 600, 841, 551 |
| `rollout status`, with no rollout | 142, 106, 93 |
| `whatif --lose` a rack | 1,013, 969, 1,087 |
| `whatif --lose` a zone | 1,059, 661, 739 |
| `explain` | 227, 143, 174 |

## What stands in the way

| target | what stands in the way | the measurement |
| --- | --- | --- |
| First outage, p99 0.4 s | Even the typical path is too long. A zone's verdict needs its last rack, and four more steps each take 30 to 60 ms on hosts with a third of their time idle | The median is 0.43 s with an heir on a calm host: 197 ms to the verdict, 62 to the will, 96 to serving and 54 to the client |
| In all, p99 0.6 s and none over 2 s | A cluster's only survivor, or a standby, may be on a starved host. Nothing recovers a cluster elsewhere while its survivor still answers, and an heir needs both standbys | One host had the four worst clusters and half of all later waiting. Hosts that lost over 30% had 94% of it |
| 0.25 s with `60ms` | Shared VMs are silent for that long too often, and each false verdict costs a write of the ledger | A rack's death took 0.71 s at the median, with three needless recoveries |
| 240 cores | The members. Agents, gateways and operators used 57 cores together | 284 cores, or 17 millicores for each member. We can't say how much of the rise since 0.1 is the hosts' |
| Full size in twice the least, 230 s | The operators' shares follow a single machine, and the wait for a zone lives in an operator's memory | 18 handovers, and 66 s for a wait of 30 |

The last is a bug, and is open. A share should change only for a difference that lasts, and the wait should count from the zone's verdict. We changed neither, since only a run of this size has shown it. One smaller fault: the verdict that a machine's members should leave came and went every few seconds on the worst host.
