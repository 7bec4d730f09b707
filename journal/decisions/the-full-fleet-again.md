# The full fleet again: what the clients wait for

**The questions, written before the runs.** One 32-core machine can't answer these, since it has no network, and one disk for all members.

1. In [the last `harborline`](the-real-sizes.md), did the clusters that kept their quorum wait for the product, or for the hosts of the drill? Do slow writes before a fault come from a host's CPU, its disk or its network? A sixteenth of the fleet can show both. Asked after that run: what does a write of the ledger wait for on a real network, with hundreds of recoveries at once?
2. With the operators' queue gone, do 600 recoveries at once end within 0.6 s? Do the new beats take anything for dead when nothing has failed? Does the full fleet keep every write through a second operator's death and a loss of power?
3. Do copies at real sizes now run at the disks' speed, and do their clusters take writes meanwhile? A tenth of the clusters, with a tenth of the data, goes first.

[Performance](../../docs/reference/performance.md) has the figures of the full fleet. The runs took 1,000 core-hours, of which about a third went on VMs that stood idle between steps. No run that was checked lost a write.

## Every run

The VMs were 2 to 3 ms apart, and their traffic passed through tunnels on their own cores. Times are to writable, for the clusters that lost their quorum.

| run | VMs | code | what came of it |
| --- | --- | --- | --- |
| A sixteenth of `harborline`, seed 731 | 22 | ddde32b and the new drill | Valid: p50 0.89 s and p99 1.2 s, with operators on two cores each |
| That fleet loses a second operator, a rack and then all power, seed 732 | 22 | the same | Invalid. We had copied the authority's files by hand and not synced them, so the last operator could not start. With them put back, all 255 clusters were healthy in 16 s, but the drill had ended and nothing was read back |
| 300 recoveries on few hosts, with the operators traced, seed 733 | 25 | 1746cc6 | Valid: p50 0.74 s and p99 1.4 s |
| `storm-real-tenth`, seed 741 | 17 | 1a56013 | Valid: p50 0.37 s and at most 0.61 s |
| `harborline`, seed 751 | 255 | 36acd11 | **Valid:** p50 1.3 s, p99 1.6 s and at most 1.9 s |
| That fleet loses a second operator, a rack and then all power, seed 752 | 255 | the same | Valid. The last operator took the ledger over in 0.8 s. No cluster was away for over 21 s |
| `storm-real`, seed 761 | 143 | 87ff05a | **Invalid.** We gave a start time that had passed. The drill refused it, but the zone died at once, with no traffic. No history was checked, and no data was read back. `test-host die` now refuses such a time too |

## What the earlier run had left unexplained

Most answers were in that run's own logs, once each cluster's time at its client was set beside its time at the operator.

| puzzle | cause | now |
| --- | --- | --- |
| The operators had finished at 1.73 s, and clients saw 2.5 s | 420 of 600 clusters answered within about 0.2 s of their recovery. The rest took 0.4 to 1.0 s more. Those that we traced had five members, and answered only once their second survivor was a learner. That took a new look, and looks were held back behind the other recoveries | A recovery keeps clients off that path. They followed the operators by 20 ms at the median, and 240 ms at p99 |
| Clusters that kept their quorum took 0.63 s | The median ran from 0.50 to 1.57 s by the drill's shard, though every shard's clusters were spread over the same machines. So the drill's hosts were the likely cause: at a fault each sent up to 10,000 probes a second from five cores. Nearly every cluster also had an outage, since first leaders were not spread over the zones | 0.31 s, and 0.24 to 0.37 s by shard. The shards have over three times the cores, and run on their gateways' hosts. We did not measure that apart from the spreading of leaders |
| One host stopped its processes 0.2 s late | It checked each victim in `/proc` after the time was due, while it was busy | The checks come first, and a thread of high priority sends the signals. All 42 hosts were done within 32 ms |
| A tenth of new members waited 3 s for a certificate | We had guessed that they asked the dead operator first, but that costs only 250 ms. The live ones refuse a volume that they have yet to hear of, and the call then waited out the dead one | One that refuses is asked again meanwhile |

**The extra probes stay.** One that waited for the last one's answer would have removed most of their load. But the benchmark prescribes one every 25 ms, and real clients pile up in the same way.
We removed only what was not prescribed: on one host they used to begin while the simulation still searched for its victims.

**The drill overcharged some clusters.** With shards, an outage ran from the fault to the answer of the slowest probe in the next 2 s, however quick that was. It showed once leaders were spread, and many clusters had no outage:
one whose probes never waited over 0.19 s was charged 2.3 s. That flattered `storm-real`, whose target is relative to those clusters. Their window is now 0.3 s, so one with no outage can still be charged about that much.
In `harborline` their longest wait was 0.05 s at the median and 0.63 s at p99. Clusters that lose their quorum are timed as before.

## Why `harborline` still misses

The zone was found down after 0.16 to 0.21 s, and nothing else was ever taken for down in the seven minutes from the operators' start to the end of the run. The waves of 64 are gone.

| milliseconds, the median | close | seal | decide | start | open | lease |
| --- | --- | --- | --- | --- | --- | --- |
| 6 recoveries, 12 machines | 45 | 9 | 23 | 52 | 28 | 12 |
| 300 recoveries, 72 machines | 55 | 34 | 121 | 106 | 68 | 37 |
| 600 recoveries, 1,008 machines, at each operator | 261, 255 | 35, 44 | 393, 292 | 69, 59 | 229, 229 | 21, 28 |

Close, decide and open are the ledger's three writes, and take about 0.8 s together. **The operators' network was full.** Every host sent a small ping to its neighbour ten times a second.
From 0.17 to 0.7 s after the fault, the operators' pings took 54 to 256 ms in place of 3. Each of their hosts dropped over 1,000 packets on the way into its tunnel, and sent about 300 segments again, while over a third of its CPU was idle on average.
In that burst an operator tells 672 machines of the verdict, asks the members of 300 clusters, and probes the dead machines. The ledger's Raft messages and its calls to the holders wait in the same queue.

These VMs' tunnels are slower than a real network card, so a real site should do better, but we have not measured one. With 300 recoveries and few machines, a full batch of the ledger took 30 to 95 ms where a sync took 1 to 4.
The traces show the one goroutine that decodes watched records busy for up to four fifths of the time. So the next things to try are fewer packets in the burst, such as one word to each rack, and smaller records.
Even six recoveries take 0.34 s on these VMs.

**Slow writes come from hosts that lose CPU to their neighbours.** The write p99 before the fault was 88 ms. Hypervisors withheld over 3% of the CPU from 70 of the 255 VMs, and 44% from the worst.

| clusters | writes | over 50 ms |
| --- | --- | --- |
| The 759 with no member or client on those 70 | 127,455 | 11 |
| The other 3,241 | 694,385 | 24,077 |

Five busy clusters had 58% of the slow writes. Nearly all syncs of over 20 ms were on four hosts, each with over a fifth of its CPU withheld. The sixteenth had a p99 of 24 ms.
Nothing moves a leader off a host that is slow but not sick.

**Where the cores go.** Members took 279 of the 325 cores, agents 34, gateways 7 and operators 4. With no client's traffic the members took 81 in the earlier run, so each write costs about 1.5 ms on each member, with its share of reads.
On the quiet host below it costs about half of that. The profile is flat: a sixth is Go's scheduler, an eighth is sending over TLS and TCP, and a tenth is applying. At 7.5 writes a second nothing is batched, and every message wakes a cold process.
No one change would halve that, so the target of 150 is out of reach with a process for each member.

## What the invalid `storm-real` still showed

These figures come from the operators' and members' logs. No client was writing, so they say nothing of the time to writable or of stalls, and they flatter the copies.
The zone's hosts died over one second. All 60 clusters recovered hot, the last 0.7 s after the last host.

| seconds | the earlier run, with traffic | this one, with none |
| --- | --- | --- |
| A copy of 2.7 GB, median and worst | 51, 122 | 38, 68 |
| A copy of 10.8 GB | 211, 352 | 141, 382. Five of 15 took under 100 |
| Its install | 35, 56 | 0 |
| A lone voter's second database at 8 GB | 192, 352, 377 | 100, 103, 187 |
| All at full size | 654 | 528, and 304 for all but one |

So a copy can now run at its disk's speed, but most still wait for their source: the slowest left its disk idle for 340 s. We did not trace why.
That cluster had first lost 133 s on a machine that was receiving other copies, and then no longer had room for this one. The busiest machines received 19 GB each, which takes 151 s.
The largest member held 3.5 GB in the repair, and 4.5 GB during the loading, where one reached 9.7 GB before writers were held back.

## How many members one host carries

`scenarios/storm-dense.yaml` has 2,040 members and 3,600 writes a second, in the full fleet's proportions. **No run of it has passed, so the largest fleet that one host is known to carry is `storm`'s 510 members.** Each had 70 s to settle, on a 32-core VM of its own.

| members | data on | code | what came of it |
| --- | --- | --- | --- |
| 2,040 | memory | ddde32b | The members took 18 cores and 44 GB, and the host was 79% busy before the fault. All 72 clusters recovered hot, most within 2 s by the operators' logs, and all were at full size in 105 s. But clients' first outage was 23 s at the median |
| 1,020 | one disk | ddde32b | Overloaded before the fault, with a write p99 of 1.4 s. The members took 21 cores, and the threads went from 12,000 to 25,000. Members count a slow sync as load, and take more cores |
| 2,040 and 1,020 | memory, and one disk | e6e116b | Invalid. The VM got about half of its CPU, and neither run reached its fault |
| 1,530 | memory | e6e116b | Invalid, with 23% of the CPU withheld. All 54 recovered hot within 1.4 s by the logs, and the host then stayed overloaded |

So one host can hold and recover 2,000 members, but has no CPU left for their traffic. The extra probes alone can be 19,000 writes a second. The rule from the VMs, a core for every 10 to 16 members, seems to hold here too.
