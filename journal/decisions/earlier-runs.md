# Earlier runs

[Performance](../../docs/reference/performance.md) has the current figures. These are the runs that they replaced, and the runs that failed.
Times are seconds from the fault.

## Hot recovery

These were replaced by runs at 1da6150. None lost a write. The baseline, e822b9e, is the design that moves a volume, in the newer simulation.

| scenario | volumes | where | seeds | p50 | **p99** | election | all at full size |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `storm` | regional | one host | 71 to 73 | 1.7, 1.3, 1.3 | **2.0, 1.5, 1.6** | 1.6, 1.3, 1.3 | 81, 56, 74 |
| the baseline, in turn with those | regional | one host | 71 to 73 | 18.8, 17.0, 12.3 | **39.5, 23.8, 19.8** | | 71, 57, 69 |
| `storm` | regional | 17 VMs | 453 | 1.5 | **1.9** | 1.5 | 57 |
| `storm-zonal` | zonal | 17 VMs | 441 to 443 | 1.3, 1.2, 1.2 | **1.4, 1.5, 1.4** | 1.3, 1.3, 1.3 | 59, 60, 65 |
| `two-zones` | regional | 17 VMs | 450 to 452 | 1.3, 1.6, 1.4 | **1.7, 1.9, 1.7** | 1.7, 1.9, 1.7 | 64, 61, 62 |

The one host's processors were contended by other tenants, most in the baseline's first two runs and in Requorum's first. So the baseline's fair
figure is its last, 19.8 s. `heavy-2gb`, two at a time with seeds 81 and 82, was writable after 1.1 s and at full size after 46 s in both.

We expected the wait for a zone that is away to add up to 30 s to the storm's full size. It did not show: 55 to 56 s at 1da6150, and 53 to 55 s for the last release.

`first-version` ran `storm` on the same VM as 1da6150's `heavy`, `storm-zonal` and `two-zones`, in turn with them. The scenarios differ, so those pairs are no comparison.

| `first-version`, seed | p50 | **p99** | all at full size | writes lost |
| --- | --- | --- | --- | --- |
| 611, in which 59 lost quorum | 13.0 | **19.9** | 65.7 | 0 |
| 612 | 11.7 | **20.3** | 64.1 | 0 |
| 613 | | failed: one history was not decided in a minute | 99.6 | none found |

In the modelled fleets, ee5b8ee ran in turn with the manual's runs, and lost more CPU to other tenants. On another day it took 10.4 s at 40,000.

| clusters, at ee5b8ee | p50 | p99 | an operator at rest: cores | MB |
| --- | --- | --- | --- | --- |
| 4,000 | 1.58, 1.34, 1.39 | 1.69, 1.42, 1.50 | 0.43, 0.39, 0.36 | 331, 331, 332 |
| 40,000 | 7.5, 8.2, 8.6 | 16.4, 13.9, 15.4 | 2.00, 1.96, 1.91 | 2,701, 2,831, 2,537 |

The rest of this page is from before hot recovery.

## The storm

On a 32-core AMD EPYC VM that ran nothing else.

| | commit | seed | p50, s | **p99, s** | all at full size, s | writes lost |
| --- | --- | --- | --- | --- | --- | --- |
| Requorum | a45e7c7 | 1 | 12.2 | **19.9** | 55.3 | 0 |
| | | 2 | 12.3 | **18.6** | 55.7 | 0 |
| | | 3 | 12.7 | **21.0** | 67.4 | 0 |
| | 9ac4fa3 | 21 | 12.0 | **18.9** | 74.0 | 0 |
| | 8d78c34 | 11 | 11.5 | **19.3** | 75.2 | 0 |
| | | 12 | 12.5 | **18.0** | 81.4 | 0 |
| | | 13 | 12.4 | **19.5** | 54.5 | 0 |
| | 5021dc6 | 1 | 12.3 | **19.7** | 54.1 | 0 |
| | 18b48f0 | 1 | 12.2 | **20.3** | 54.1 | 0 |
| | | 2 | 12.6 | **18.6** | 56.1 | 0 |
| | | 3 | 12.8 | **19.1** | 75.6 | 0 |
| tag `first-version` | 867abec | 1 | | failed | 144.4 | not decided |
| | | 2 | | 21.1 | 97.6 | 0 |
| | | 3 | | 21.3 | 85.9 | 0 |
| | | 11 | | stopped after 240 s | | not decided |
| | | 12 | 12.8 | 21.2 | 100.5 | 0 |
| | | 13 | 12.7 | 21.8 | 58.7 | 0 |
| | beside a45e7c7 | 1 | 12.8 | 20.2 | 60.0 | 0 |
| | | 2 | 11.8 | 20.7 | 67.1 | 0 |
| | | 3 | 13.1 | 20.8 | 97.8 | 0 |
| `reattach` | 5021dc6 | 1 | 13.1 | 19.7 | 54.5 | 0 |
| | | 2 | 12.6 | 20.4 | 53.5 | 0 |
| | | 3 | 13.0 | 23.2 | 55.4 | 0 |
| `force` | 5021dc6 | 1 only | 3.1 | 3.7; two voters at 10.7 | 52.9 | **33** |
| `restore` | 5021dc6 | 1 only | 2.7 | 4.0; two voters at 10.7 | 52.9 | **8,577** |

`first-version` alternated with 18b48f0 on seeds 1 to 3, and with 8d78c34 on seeds 11 to 13. On seed 1 it saturated the VM: too little traffic
got through, and a history check timed out. In that run and the one that was stopped, the VM's CPUs also waited 1,130 and 530 s for their host's.

Beside f025ede it failed seed 1 again, and was not run a second time. It kept 25 cores busy and waited 221 s for its host's. Eight clusters dropped out again
84 to 88 s after the fault, and one history was not decided in a minute, by the search that 8b93995 replaced. No other check failed.

With `--suspect-after=5s`, seed 1 at 1b5c127 had a p50 of 25.0 and a p99 of 33.4, and was at full size after 67.6. [The cause](suspect-early.md) is fixed.

At 371027d, seed 1 had a p50 of 13.1 and a p99 of 20.6, and was at full size after 55.1. The host took 329 s of CPU from the VM in that run.
`reattach` has ordered its moves as Requorum does only since 2430aca.

## Its variants

Seed 1, on the same VM.

| NAME | commit | lost quorum | p50, s | **p99, s** | all at full size, s | |
| --- | --- | --- | --- | --- | --- | --- |
| `rack` | 5021dc6 | 50 | 11.2 | **18.0** | 39.1 | The layout asks for 53, in a rack that is nearly full |
| `late-reports` | 6e40efa | 60 | 13.3 | **19.6** | 54.8 | |
| `paused-zone` | 6e40efa | 60 | 12.5 | **19.4** | 51.6 | The other clusters' write p99 rose from 32 to 254 ms during the repair |
| `half-room` | 6e40efa | 60 | 12.4 | **19.5** | never | 94 places for the 188 members of z0. Of the 91 clusters hit, 28 reach full size |
| `mixed-sizes` | 9411cc8 | 60 | 14.0 | **28.4** | 54.3 | The 2 GB clusters took 14.7 and 27.5 s. 18 clusters had a second outage, which the times include; its cause is not known |
| `flapping-rack` | 6e40efa | 50 | 17.6 | **38.6** | 65.8 | The rack dies five times in 52 s. 38 clusters got a new generation |
| `zonal` | 6e40efa | 60 | 81.8 | **83.3** | 83.3 | Blocked while the zone is away for 80 s, and writable within 3.3 s of its return |
| `slow-scheduler` | 9ac4fa3 | 60 | 54.1 | **88.4** | 264.8 | The scheduler is five times slower |

On a busy host, `flapping-rack` took 40.4 s at 370854b.

## Real sizes on the quiet VM

None lost a write. Those marked * shared the VM with one or two more runs, [which may slow them](real-sizes.md#sharing-the-vm).

| size | run | commit | seeds | writable | full size |
| --- | --- | --- | --- | --- | --- |
| 8 GB | Requorum* | 17d7577 | 1, 2 | 28.8, 29.5 | 31.5, 33.8 |
| | `reattach`* | 02596b4 | 1, 2 | 33.7, 49.0 | 33.9, 68.5 |
| | `reattach`* | 2202bb7 | 3 | 57.1 | 58.7 |
| 2 GB | Requorum | a45e7c7 | 1, 2, 3 | 13.7, 13.3, 12.1 | 14.9, 15.1, 13.1 |
| | `first-version` | 867abec | 1, 2, 3 | none: its own checker timed out | 15.4, 16.4, 15.1 |
| 2 GB, one volume lost | Requorum | a45e7c7 | 1 | 12.9 | 40.3 |
| | Requorum* | 1b5c127 | 1 | 20.0 | 48.0 |
| 2 GB, override | Requorum* | 4b1614c | 1 | 43.3 | not kept |

On the busy host, at a load of 210, the override took 62.9 s at ea6356f, and 98.9 s to full size. Its boot was 17.6 s of that.

## Real sizes on a busy host

**Hardware:** a virtual machine with 32 AMD EPYC cores, 125 GB of memory and one ext4 disk, which all simulated machines share. Other
work kept it very busy, so each run has its load average from the fault until it was writable. The load triples a boot, and hardly slows a copy, which is paced.
Runs at 2 GB went two at a time. **Commit** `ea6356f`, except seed 1 of `heavy-2gb` (Requorum `7616631`, contenders `9ff09e5`) and `heavy-8gb-lost` (`7616631`).
Times are seconds from the fault. Requorum lost no acknowledged write and read nothing from the backup store in any run.

### 2 GB

| volumes | seed | run | load | writable | two voters | full size | copied, GB | writes lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| survive | 1 | **Requorum** | 62 | **14.2** | 14.2 | **16.4** | 0 | 0 |
| | | `reattach` | 41 | 18.2 | 18.2 | 18.4 | 0 | 0 |
| | | `force` | 27 | 7.1 | 35.0 | 63.5 | 5.5 | 0 |
| | | `restore` | 38 | 42.3 | 70.2 | 98.3 | 5.4 | 7,805 |
| survive | 2 | **Requorum** (worst) | 146 | **21.9** | 21.9 | **23.2** | 0 | 0 |
| | | `reattach` | 147 | 25.6 | 25.6 | 28.2 | 0 | 0 |
| | | `force` | 158 | 10.1 | 41.6 | 75.6 | 5.5 | 0 |
| | | `restore` | 141 | 46.0 | 75.1 | 110.5 | 5.4 | 7,538 |
| survive | 3 | **Requorum** | 180 | **17.9** | 17.9 | **18.0** | 0 | 0 |
| | | `reattach` | 149 | 25.3 | 25.3 | 25.4 | 0 | 0 |
| | | `force` | 169 | 9.7 | 41.9 | 71.8 | 5.5 | 1 |
| | | `restore` | 208 | 49.2 | 84.6 | 117.0 | 5.4 | 7,384 |
| one lost | 1 | **Requorum** | 94 | **14.8** | 14.8 | **45.5** | 2.7 | 0 |
| | | `reattach` | 87 | 21.0 | 21.0 | 52.5 | 2.7 | 0 |
| | | `first-version` | 211 | no number | | | | 0 |

Requorum and `reattach` take no write before they have two voters. `force` and `restore` use no dead machine's volume, so they were not run again with
one lost. `restore` also read 2.7 GB from the backup store.

`first-version` ran once, with today's scenario and data loader. Its history checker timed out, so the run has no number; its probes were steady after 46.8 s.
Its simulation neither counted nor paced the copy, which favours it.

### 8 GB

| volumes | seed | run | load | writable | two voters | full size | copied, GB | writes lost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| survive | 2 | **Requorum** (worst) | 141 | **52.9** | 52.9 | **53.6** | 0 | 0 |
| | | `force` | 134 | 38.0 | 179.4 | 297.9 | 21.7 | 0 |
| survive | 3 | **Requorum** (`cdd8a59`) | about 25 to 40 | **40.2** | 40.2 | **40.5** | 0 | 0 |
| | | `reattach` (`cdd8a59`) | about 30 | 58.8 | 58.8 | 59.7 | 0 | 0 |
| one lost | 1 | **Requorum** | 102 | **39.5** | 39.5 | **163.2** | 10.8 | 0 |

`restore` needed about 56 GB of disk, and ran once on a quiet machine of the same kind (seed 2, `9411cc8`). It was stopped after
687 s, unchecked and short of full size, so it has no number. Its progress lines show it writable about 172 s after the fault, and out again for 19 s later on.

In the run with one volume lost, a fault in that commit's hash comparison then began to replace a sound copy. `ea6356f` fixes it.

## Why `restore` at 8 GB never finished

We suspected the contender's script. It was our time limit. With its volumes on the VM's one disk, a run at 370854b spent 419 s loading
the data, and was stopped after 865 s with up to 12 GB waiting to be written. It was writable about 192 s after the fault, and out
again for 2 s during the first copy. In a `tmpfs` the whole run takes 715 s, and has no second outage. Real volumes don't share a disk,
so `force` and `restore` are now measured in memory, which is better than their best case.

These ran at 370854b, two at a time, while the VM's CPUs waited 5,260 s in 27 minutes for their host's. Three were stopped by time limits that we had
set for a quiet host, so they are unchecked and have no number.

| size | run | seed | writable | two voters | full size | writes lost |
| --- | --- | --- | --- | --- | --- | --- |
| 8 GB | Requorum | 1 | stopped while checking; progress showed about 47 | | about 49 | |
| | `reattach` | 1 | 48.0 | 48.0 | 48.7 | 0 |
| | `restore`, on disk | 1 | stopped, as above | | | |
| 2 GB | `restore` | 2 | stopped while checking; about 52 | | about 116 | |

The runs of `force` and `restore` that finished in that batch are in the manual, marked as contended.

## The gate

`BenchmarkGate` at 370854b, six runs on the quiet VM. With 64 clients, a write's p99 was 15.9 to 19.2 ms through the gate and 13.4 to 15.6 ms
in stock etcd: 110 to 135% run for run. Throughput was 101 to 119%. [The cause](gate-tail.md) was the size of a database commit.

## Other storms, seed 1, before d7812dc

Those marked * ran on a busy VM.

| NAME | commit | **p99, s** | all at full size, s | |
| --- | --- | --- | --- | --- |
| `rack` | 5021dc6 | **18.0** | 39.1 | 50 clusters lost quorum. Today's layout gives 53 |
| `late-reports` | 6e40efa | **19.6** | 54.8 | |
| `half-room` | 6e40efa | **19.5** | never | 94 places for the 188 members of z0. Of the 91 clusters hit, 28 reach full size |
| `paused-zone`* | 371027d | **20.0** | | |
| `mixed-sizes`* | b696570 | **18.6** | | 20.7 s with the read-ahead of 371027d. Neither run had [a second outage](second-outages.md) |
| `flapping-rack`* | b696570 | **24.7** | | The rack dies five times in 52 s |
| `zonal` | 6e40efa | **83.3** | 83.3 | Blocked while the zone is away for 80 s, and writable within 3.3 s of its return |
| `slow-scheduler` | 9ac4fa3 | **88.4** | 264.8 | The scheduler is five times slower |

## Checks before 9e8158b

| check | size | result |
| --- | --- | --- |
| A second black-box checker, with `mirror: none`: a first recovery, writes in the log's tail, paused members that wake, old and empty disks, an overridden majority that returns | 130,326 acknowledged writes | All five cases passed |
| The same checker on 17 VMs, through 25 partitions and 7 power losses, with 90 clusters in all three `mirror` settings | 950 recoveries, 270,822 writes | None lost |
| Seeded simulation, CI's 20,000 seeds | 25,149 recoveries, and 1,760 by override | No breach |
| The same, 20,000 new seeds | 24,921 recoveries, and 1,674 by override | No breach. One run ended in a panic of the model's own, since fixed |
| The same, 500 seeds with faults that never heal | | Each ends well, or shows that it has no way up. Of 3,000 new seeds one fails, 11592: its trace shows the checker counting mirrors on a keeper that is paused for good |
| The same, 5,000 seeds that lose the ledger, put an old one back or delete the cluster | | No breach. About 85 were not judged, since nothing in reach showed that the ledger was old |
| The same, 93,500 more seeds, on three earlier builds | 51,000 plain, 17,000 with a disaster, 25,500 with an old ledger | Three breaches. Two are fixed, and one lost a write in a window of the ledger's floor that is now narrower. 809 were not judged, since no machine or volume in reach knew that the ledger was old |

The simulation runs the real reconciler, failure detector and Raft, and models the rest. It checks promises 1 to 4 and 7, and the reads of
promise 5. Of the two sets of 20,000 seeds, 39,801 ended with the cluster whole and 156 with no usable volume or backup left. In 42, a committed
entry or a vote was lost in rule 7's window. CI checks that it catches each weakened rule in its list. Three more are not caught, and have only unit tests.

## The agent

With builds from before commit 391ada4, on a 32-core AMD EPYC VM that other work kept busy. The rows on freezing and keeping are of three runs, at a load average of 100 to 230.
The others are at about 60, and leave out mirrors, checksums and the archive.

    go test ./internal/node/agent -run '^$' -bench 'SteadyState|FloorAge'
    go test ./internal/node/agent -run '^$' -bench Recovery -benchtime 20x
    go test ./internal/node/agent -run '^$' -bench Keeper -benchtime 1x

| what | figure |
| --- | --- |
| CPU with 17 members at 7.5 writes/s each, and 55 fellow agents | 2.1 to 2.2% of a core |
| Memory then | 48.5 to 48.6 MB resident: 17 MB of its own, and 32 MB of the binary, shared with its members |
| Seal and read, rewrite, start until booted, open the gate (a small volume) | 13, 14, 83 and 1 ms |
| Freeze, carry with a new mirror, open the gate (medians) | 6 to 7, 24 to 26 and 3 to 4 ms |
| Keeping 40 mirrors at 7.5 saves/s each | 13 to 15% of a core (the target is 10%), and 48 to 49 MB resident |
| One of their saves, median (two runs; in the third the shared disk took 34 ms) | 1.3 to 1.6 ms, and 2.1 to 3.0 beside a mirror that saves 64 KB without a pause |
| From a write to a floor that covers it, at an operator | 0.6 s median, 0.9 s at most |
| The same, at another agent | 1.1 s median, 1.6 s at most |

## The ledger

Three replicas in one process, on a busy 32-core AMD EPYC VM. The build is from before commit 391ada4, so no write waited for the floor's holders. From
`go test -run - -bench . ./internal/control/ledger` (with `-benchtime 30x` for the failover):

| What | Time |
| --- | --- |
| One compare-and-swap | 1.4 ms |
| A write sent just after the leader falls silent | median 500 ms, worst of 30 754 ms |
| Checkpointing every floor of 4,000 clusters | 0.10 s |
| The same for 40,000 | 0.36 s |

## Figures that the manual once gave

The rest of this page stood in the manual until newer code replaced it. "One host" is a 32-core AMD EPYC VM with one ext4 disk that ran nothing else. The "late" build is one from shortly before 9e8158b, and "earlier code" came between 2d3517c and that. The history does not keep those builds.

## The storm at f10c872

A zone and its operator die under 900 writes/s. Of 120 clusters with 510 members and 1 to 16 MB each, 60 lose quorum. Commit f10c872 and release 9e8158b, each ran this three times, in turn, on one host. Every check passed, and no acknowledged write was lost.

```sh
requorum drill scenarios/storm.yaml --seed 911   # and 912, 913
```

| | f10c872 | 9e8158b |
| --- | --- | --- |
| Time to writable: p50, s | 0.43, 0.40, 0.39 | 1.40, 1.40, 1.31 |
| **p99, s** | **0.79, 0.42, 0.41** | **1.59, 1.65, 1.50** |
| The p99 of the clusters that kept quorum, s | 1.22, 0.28, 0.24 | 1.28, 1.27, 1.25 |
| Requests that failed at the gateway, all on cut connections | 18, 18, 40 | not counted apart |
| Writes that failed, with those sent to dead members' own addresses | 1,138, 1,712, 1,145 | 1,966, 2,216, 1,864 |
| All at full size, s | 55, 78, 63 | 62, 69, 62 |
| The busiest operator's cores | 1.02, 0.71, 0.80 | 0.46, 0.45, 0.44 |
| Its memory, MB | 222, 237, 219 | 130, 127, 130 |

![Clusters writable over time, in three runs of each commit](storm-f10c872.svg)

In the first pair of runs, other VMs took CPU from the host. All 60 clusters of f10c872 were back within 0.51 s, but nine of the 120 stalled during the repair, and those waits are added.

The two commits don't face quite the same test. Each ran its own drill, and the older one probes only every 250 ms. New clusters' first leaders are also spread now, so the dead zone leads about a third of the clusters that keep quorum. In 9e8158b it led them all.

## The storm at 4d80c31

A zone and its operator die under 900 writes/s. Of 120 clusters with 510 members and 1 to 16 MB each, 60 lose quorum. Commit 4d80c31 and the last release, 9e8158b, each ran that three times, in turn, on one host.
Every check passed, all 60 clusters recovered hot, and no acknowledged write was lost. Each ran its own drill, and the older one probes only every 250 ms.

```sh
requorum drill scenarios/storm.yaml --seed 811   # and 812, 813
```

| `storm`, regional volumes | 4d80c31 | 9e8158b |
| --- | --- | --- |
| Time to writable: p50, s | 0.58, 0.53, 0.54 | 1.3, 1.5, 1.2 |
| **p99, s** | **0.68, 0.57, 0.62** | **1.5, 1.6, 1.4** |
| The p99 of the clusters that kept quorum, s | 0.38, 0.45, 0.43 | 1.3, 1.3, 1.3 |
| Requests that failed at the gateway, all on connections to dead members | 72, 62, 66 | not counted apart |
| Writes that failed, with those sent to dead members' own addresses | 1,459, 1,064, 1,348 | 2,128, 1,668, 1,848 |
| All at full size, s | 67.8, 60.8, 64.5 | 73.8, 55.5, 56.2 |
| The busiest operator: cores | 0.80, 0.85, 0.79 | 0.41, 0.49, 0.47 |
| MB | 216, 222, 216 | 127, 128, 127 |

The operators agree that the zone is down after about 0.16 s. The rest is mostly a wait for the host's cores, which all 60 recoveries, 60 elections and the clients share ([the profile](where-a-storm-spends-its-time.md)).
Fleets of 8 to 24 clusters, with their disks in memory, took 0.22 to 0.28 s.

Three shortened runs each, of commits just before, took 0.52 to 1.2 s for `storm-zonal` and 0.59 to 0.87 s for `two-zones`. In a [modelled fleet](#modelled-fleets) of 4,000 clusters, 600 recovered with a p99 of
0.92 and 0.90 s, and an operator at rest used 0.82 cores. With 40,000, only two of the three operators were at work after 110 s, so that run had no fault ([more](the-path-of-a-recovery.md)).

## The storm at real sizes

`scenarios/storm-real.yaml` ran once, with commit 7570973 and seed 702, [on plain hosts](../../docs/internals/many-hosts.md#with-no-simulation). Each of 120 machines was a VM with one disk, capped at 125 MB/s. Each of six clients had a gateway, and the store was SeaweedFS.
The 60 clusters that lost quorum held 2 GB of values, and six of them 8 GB. Their databases are a third larger. The zone's disks never returned.
**Every check passed, all 60 recovered hot, and none of 462,684 acknowledged writes was lost.**

| | target | result | |
| --- | --- | --- | --- |
| Time to writable | Within 0.2 s of the small clusters, which kept quorum | p50 0.96 s and **p99 24.5 s**, against 0.22 and 11.1 s | **missed** |
| The first outage alone | | p50 0.53 s. It was under 0.85 s for 56 clusters, those of 8 GB among them, and 11 s for four | |
| A lone voter's second database | 100 s at 8 GB | 192, 352 and 377 s. At 2 GB, p50 67 s and at most 184 s | **missed** |
| All at full size | 1.3 times the disks' limit, which is 86 s for the largest copy | 654 s, with 544 GB copied | **missed** |
| The small clusters' write p99 | At most doubles in the repair | From 22 to 34 ms | met |

The time to writable adds up every wait of over 250 ms during the repair. The worst three clusters refused puts for about 20 s, when their disks fell to the reserve. Copies ran at about 50 MB/s, and mostly waited for their sources.
Two causes of delay have been fixed since, with no new run. [The journal](the-real-sizes.md) has those, and every run, the invalid ones too.

The test bed differed from a real site in these ways:

- The disks held only 24 GB, so there were 120 machines where `storm` has 48. They were loop devices, whose syncs took 0.8 to 10 ms, and were capped only once the data was loaded.
- The fault came 80 s after the loading, which had left 14 clusters' backups behind.
- The VMs were 2 to 3 ms apart, and their traffic passed through tunnels on their own cores. Their processors differed in speed by up to twice.

## The full fleet

`scenarios/harborline.yaml` ran once, with commit 76df6a7 and seed 721, [on 255 such VMs](../../docs/internals/many-hosts.md). It has 4,000 clusters of 1 to 64 MB on regional volumes, with 17,000 real members, and takes 30,000 writes/s.
A zone and its operator die, and 600 clusters lose quorum. The store was SeaweedFS in place of the simulated one, which needs a larger disk than one VM had.
**Every check passed, all 600 recovered hot, and none of 4,964,313 acknowledged writes was lost.**

| | target | result | |
| --- | --- | --- | --- |
| Time to writable | p99 0.6 s, and at most 1 s | p50 1.5 s, **p99 2.5 s**, and at most 2.6 s | **missed** |
| The same for the 3,400 that kept quorum | | p50 0.63 s, p99 1.6 s | |
| Write p99 before the fault | 50 ms | 65 ms, and 80 ms in the repair | **missed** |
| CPU before the fault | 150 cores | 308: members 268, agents 32, gateways 5, operators 3.5 | **missed** |
| Memory before the fault | 500 GB | 424 GB of the processes' own. Their peaks in the repair add up to 556 GB | met |
| False verdicts on a rack or zone | | None in eight minutes, 45 s of them under full load with no new fault | |
| All at full size | | 133 s, at the scheduler's pace | |

The recoveries queue at the two operators that are left, each of which begins 64 for each commit of the ledger. A twentieth of the fleet had a p50 of 0.72 s and a p99 of 1.3 s.

Two more runs passed every check, and lost no write:

| fault | fleet | result |
| --- | --- | --- |
| A second operator dies, and 20 s later a rack | The same, after its repair | The last operator had taken the ledger over within 2 s. The 408 clusters that lost a member took writes again within 1.3 s |
| The zone dies. Every other machine and operator loses power within a second, and again 22 s later | A twentieth, at commit f0c155d | Unsynced writes were dropped. All 192 clusters took writes again within about 12 s each time |

## Against stock etcd

Each figure is a ratio to etcd 3.7.4 with mutual TLS, and **over 1 is worse**. A pair is for three members in three zones, and for two in one zone with a mirror.
Round trips between zones were delayed to 1.3 ms, and every sync to 1.6 ms, on 16 cores of one host. Settings are the defaults, and each figure is the median of three turns.
Stock's clients are spread over its members. Requorum's go through the gateway, which is near every member and chooses the leader.

| calls, and clients | stock | at 324fe35 | at bda9db0 |
| --- | --- | --- | --- |
| Put, quiet cluster | 5.9 ms | 1.18 / 1.07 | 0.73 / 0.93 |
| Put, 1 client | 5.8 ms | 1.04 / 1.10 | 0.73 / 0.99 |
| Swap, 1 | 5.7 ms | 1.17 / 1.11 | 0.76 / 1.01 |
| Get, quiet cluster | 4.2 ms | 1.81 / 1.69 | 1.07 / 1.03 |
| Get, 1 | 3.3 ms | 1.87 / 1.68 | 1.12 / 1.11 |
| Serializable get, 1 | 0.40 ms | 12.4 / 11.3 | 9.3 / 9.2 |
| Grant, 1 | 5.5 ms | 2.25 / 2.02 | 0.77 / 0.98 |
| Renewal, 1 | 1.9 ms | 4.53 / 4.40 | 2.06 / 2.07 |
| Lock hand-over | 13 ms | 1.57 / 1.38 | 0.97 / 1.09 |
| Connect and get | 7.0 ms | 1.42 / 1.29 | 1.12 / 1.08 |
| Range of 2 MB | 9.7 ms | 1.33 / 1.23 | 1.16 / 1.09 |
| Put of 1 MB | 18 ms | 1.11 / 1.29 | 0.94 / 1.24 |
| 3,000 new watches | 7,850/s | 17.6 / 17.3 | 17.0 / 17.4 |
| An event for 1,000 watches | 12 ms | 1.19 / 1.27 | 1.14 / 1.21 |
| Put, 256 | 16,200/s | 1.30 / 1.30 | 0.93 / 1.07 |
| Swap, 256 | 14,500/s | 1.24 / 1.30 | 0.94 / 1.07 |
| Get, 256 | 25,900/s | 1.81 / 1.82 | 1.18 / 1.37 |
| Serializable get, 256 | 59,700/s | 3.84 / 4.00 | 2.57 / 2.49 |
| Nine gets to a put, 256 | 15,300/s | 1.06 / 1.10 | 0.65 / 0.71 |
| Grant, 256 | 16,700/s | 2.36 / 2.32 | 1.22 / 1.34 |
| Renewal, 256 | 51,500/s | 3.10 / 3.17 | 1.88 / 2.77 |
| Geometric mean | | 2.05 / 2.01 | 1.36 / 1.52 |

The targets were 0.6 for a lone get, 0.85 for a lone put, 1.2 for the rest and a mean under 1. **The get, the mirrored put and the mean are missed, as is each row over 1.2.**
Stock etcd answers a serializable get or a new watch without asking anyone, and a renewal with no sync. Here each first proves that its member is not fenced, which [takes a round trip and a sync](polls.md).
With 256 clients, the worst turns were 2.2 for gets, 1.8 for grants and 3.2 for renewals.

`go test ./internal/node/member -run '^$' -bench Tenant` compares the two with no delays: by JSON, with auth on, with five members and with a large database.

## CPU and memory

Commit f73eaa37 and stock etcd 3.7.4 each ran 12 clusters with 50 members in all, with mutual TLS and default settings, three times in turn on one host. Each cluster had one watch.
Under load it took the fleet's mean of 7.5 writes/s, of 3.3 KB on average, and half as many linearizable reads. The figures are each process's CPU time over 20 s, shared among the members.
`go test ./internal/node/member -run '^$' -bench Quiet` makes the same comparison for the members alone.

| millicores a member | idle | under load |
| --- | --- | --- |
| The member | 3.4 to 3.6 | 11.7 to 12.0 |
| Nine agents | 2.7 to 2.9 | 3.6 to 3.7 |
| One gateway | 0.2 to 0.3 | 0.8 to 0.9 |
| Three operators | 4.6 to 5.1 | 4.6 to 5.0 |
| Stock etcd | 17.3 to 19.7 | 38.5 to 41.9 |
| **The whole product, as a part of stock** | **0.60 to 0.65** | **0.51 to 0.55** |
| The target, which is **missed** | 0.33 | 0.5 |
| The same without the operators | 0.34 to 0.37 | 0.39 to 0.43 |

Most of the operators' and agents' cost is for watching each other, so it weighs less in a larger fleet with more members on a machine.

A new member has 14 MB of memory of its own, where stock etcd has 18. After 22,000 writes it has 25 MB, and up to 39 MB while it takes them at 700 a second.
Its database is in the page cache besides. [The journal](density.md) has what each change gained.

## The storm shortly before 9e8158b

A zone and its operator die under 900 writes/s. Of 120 clusters with 510 members and 1 to 16 MB each, 60 lose quorum.

```sh
requorum drill scenarios/storm.yaml --seed 601   # or storm-zonal, two-zones
```

Each run had one host to itself. Times are seconds, and each cell has one figure for each seed. "Election" is the p99 of the clusters that kept their quorum.
Every check passed, and no acknowledged write was lost. Apart from the first release's runs, all 60 recovered hot, on mirrors; in the late build, before any scheduler call for them.

| scenario | volumes | seeds | p50 | **p99** | election | all at full size |
| --- | --- | --- | --- | --- | --- | --- |
| `storm` | regional | 601 to 603 | 1.3, 1.2, 1.2 | **1.6, 1.4, 1.3** | 1.3, 1.3, 1.3 | 56.0, 54.8, 55.0 |
| the first release, in turn with those | regional | 601 to 603 | 11.9, 12.7, 12.3 | **19.4, 21.2, 19.5** | not reported | 53.6, 54.6, 53.2 |
| `storm-zonal` | zonal | 612, 613 | 1.2, 1.2 | **1.4, 1.4** | 1.3, 1.3 | 60.7, 61.9 |
| `two-zones` | regional | 612, 613 | 1.2, 1.2 | **1.4, 1.4** | 1.7, 1.7 | 60.9, 61.4 |

The first release, 2d3517c, moves a volume and boots on it, so it can't recover from `storm-zonal`. It ran in its own simulation, which is [an easier one](a-truer-world.md).
Against it, recovery is sooner and ordinary work costs more:

| in those runs of `storm` | late | the first release |
| --- | --- | --- |
| Clusters that kept quorum: longest outage, s | 1.1, 1.0, 1.0 | 2.5, 2.5, 2.5 |
| Their write p99 before the fault, ms | 31, 23, 14 | 13, 11, 11 |
| And during the repair | 24, 29, 76 | 21, 11, 12 |
| Clusters that were open on two voters, and the longest of them in seconds | 58 to 60, and 36 | 23, and 13 to 19 |
| CPU seconds of the whole drill, clients and checks included | 1,851, 1,785, 1,806 | 1,604, 1,415, 1,439 |

**The limit is suspicion,** which is etcd's own election time-out of 1 s, counted here from a machine's last report. An election ends a few round trips after it. In that build a recovery
also needed three commits of the ledger and eight syncs.

## Real sizes shortly before 9e8158b

One cluster of three takes 200 writes/s, and two of its machines die. Its volumes are regional. "2 GB" and "8 GB" count the values; the database is about a third larger.

```sh
requorum drill scenarios/heavy-2gb.yaml --seed 611   # as root, or a moved volume is read too fast
```

| scenario | seeds | **writable, s** | full size, s |
| --- | --- | --- | --- |
| `heavy-2gb` | 611 to 613 | **1.0, 1.2, 1.1** | 41.7, 43.2, 41.2 |
| `heavy-8gb` | 611 only | **1.0** | 171.6 |

Each run had one host to itself, recovered hot, copied nothing and passed every check. Full size waits for the two moved volumes to boot at 125 MB/s.

## Earlier code

These figures are of builds between the first release and the late one. Most predate the wait for a zone that is away, which can delay full size.
"VMs" are separate ones, 2 to 3 ms apart, whose traffic passes through tunnels on their own cores, and whose processors differ in speed by up to twice.

### Other faults

The storms ran on 17 VMs, and the single clusters on one host, two at a time. The baseline is the first release's design in the newer simulation.

| scenario | volumes | seeds | **p99, s** | all at full size, s |
| --- | --- | --- | --- | --- |
| `storm-burnt` | destroyed | 444 to 446 | **1.5, 1.5, 1.5** | 55, 56, 56 |
| `storm-slow-scheduler` | regional | 461 to 463 | **1.5, 1.5, 1.4** | 270, 274, 268 |
| `heavy-empty` | regional | 81 | **1.1** | 11 |
| `heavy-2gb-burnt`, which copies 5.5 GB | destroyed | 82 | **1.2** | 96 |
| `heavy-2gb-unmirrored`: one volume must move first | regional | 83 | **6.8** | 41 |
| The baseline on `heavy-2gb` | regional | 81, 82 | **41.1, 42.5** | 42, 43 |

![Clusters writable over time in a storm, for earlier code and the baseline, seed 73](storm-first-hot.svg)

[The gateway's journal](the-gateway.md) has a tenth of the storm with etcd's default client, and behind a balancer that resets no connection.

### A second fault

In `storm-then-rack` a rack dies 10 s after the zone, and 24 clusters lose quorum to it. These ran on one host, with seeds 501 to 503, and passed every check. The drill's own
number counts from the first fault unless 10 s of probes passed unbroken, so the times here are each cluster's `longestWait` in its JSON.

| | 501 | 502 | 503 |
| --- | --- | --- | --- |
| Recovered hot, each in at most 1.3 s | 24 | 20 | 22 |
| Not yet covered: their only running member died | 0 | 4 | 2 |
| Those came back cold, after at most | | 6.5 s | 7.0 s |
| The drill's p99, from the first fault | 11.2 s | 16.5 s | 17.2 s |
| The 23 clusters of three have a second member after: p50, maximum | 10, 16 s | 12, 24 s | 12, 26 s |
| Cores in use before the first fault | 11.2 | 11.8 | 11.3 |
| Write p99 of the clusters that kept quorum: before, and in the repair | 16, 18 ms | 34, 39 ms | 18, 19 ms |

A second member needs a volume's move and a start, which take about 8 s in this world.

By `scripts/recovery-stages`, the recoveries from the first fault took:

| milliseconds | suspect | close | seal | decide | start | open | lease |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50, median of the runs | 1,108 | 24 | 51 | 23 | 55 | 12 | 11 |
| maximum of all | 1,160 | 70 | 98 | 79 | 132 | 81 | 46 |

### Copies

[Copies](../../docs/internals/repairs.md#copying-a-database) were measured on one 32-core host that other work kept busy, at 125 MB/s. The journal has [the runs and the model](filling-joiners.md).

| what | how | result |
| --- | --- | --- |
| A lone voter's second database, of 1 GB | `heavy-2gb-burnt` with 750 MB of values, one run | 9.7 s from the start of the copy to its vote, where the link needs 8.2. It began 5 s after the recovery |
| Other clusters' write p99 during a repair | `scripts/capped-disk ./requorum scenarios/capped-machine.yaml`, two runs | 1.4 and 1.2 times what it was. The busy host flatters this |
| The full fleet, with a zone destroyed | Modelled | Lone voters have a second database after 57 s at the median, and 136 s at worst. Full size takes 500 s, where the disks need 340 |
| A zone's return | `scenarios/zone-returns.yaml`, one run | Nothing is copied, and every cluster is spread again after 15 s. A member [takes 1.08 times the values that it missed](a-zone-that-returns.md) |

### Modelled fleets

`requorum sim model` runs three real operators, with their ledger, on modelled agents, keepers and members that speak the real calls over TLS.
A zone and its operator die, and 15% of the clusters lose quorum. There is no data, client or gateway. The operators share 8 cores of one host. Each cell has seeds 1 to 3.

```sh
scripts/tenfold ./requorum 40000 1   # clusters and seed. sim model --profiles DIR saves the operators' profiles
```

At commit 394a71bc, 600 of 4,000 clusters had a p99 of **0.92 and 0.90 s** with seeds 1 and 2, and an operator at rest used 0.84 and 0.81 cores. **`tenfold` has no figure:** at f0c155db only two of its operators were at work after 110 s,
before any fault. [The journal](the-path-of-a-recovery.md) has the stages. The tables below are of earlier code, whose modelled machines sent no beats or echoes.

| clusters, modelled | p50, s | **p99, s** | an operator at rest: cores | MB |
| --- | --- | --- | --- | --- |
| 4,000 | 1.31, 1.29, 1.31 | **1.35, 1.33, 1.33** | 0.40, 0.36, 0.36 | 296, 284, 286 |
| 40,000 | 3.8, 3.9, 4.8 | **6.8, 6.8, 8.5** | 1.47, 1.46, 1.93 | 1,895, 1,992, 1,927 |

Every recovery was hot, and no cluster that had a quorum was forced. The host's other tenants took the most CPU in the third run.
The model starts 64 agents at a time, which may flatter the memory at rest.

| milliseconds, seed 1 | suspect | close | seal | decide | start | open | lease |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000: p50 | 1,134 | 20 | 105 | 55 | 61 | 24 | 5 |
| p99 | 1,442 | 64 | 138 | 130 | 114 | 48 | 15 |
| 40,000: p50 | 3,587 | 37 | 20 | 41 | 88 | 41 | 2 |
| p99 | 6,735 | 247 | 143 | 335 | 434 | 324 | 69 |

"Suspect" runs from the lost machines' last report, up to 0.5 s before the fault, to the end of the cluster's look. At 40,000 that is a queue: the operators' cores are full, and finish about
1,000 recoveries a second. [The journal](a-storm-of-six-thousand.md) says where the CPU goes.

### Real platforms

Disks can't leave their zone, and clients have etcd's default settings. No acknowledged write was lost in any run. Each column is one run, and its times are those of the slowest
cluster to take writes again. The targets are 3 s on hosts and 4 s on Kubernetes, and that no request fails without a fault.

| | hosts, 24 clusters | Kubernetes, 21 | twelve VMs, 24 | twelve VMs, 60 |
| --- | --- | --- | --- | --- |
| A zone is silenced; on Kubernetes, with no API server | 1.26 s | 1.66 s | 1.4 and 1.9 s | |
| A zone freezes | 1.38 s | 1.69 s | 1.9 s | 2.1 s |
| Requests that failed in an upgrade | 0 of 38,048 | 0 of 38,012 | 0 of 43,448 | 0 of 165,409 |
| Its longest wait for a write | 1.29 s | 0.23 s | 1.06 s | 1.12 s |
| Requests that failed while members were replaced and zones returned | 0 | 0 | 0 | **47** |

The first two are `TARGET=3s scripts/hosts-drill` and `TARGET=4s scripts/kubernetes-drill`, on the 32-core VM while other work kept its load average at 100 to 350. At such loads
its disk has also stalled for seconds, and then up to 2,077 requests of a run failed with no fault. On hosts the table's wait in an upgrade is for the gateway's restart.
Only an upgrade from 9e8158b still has that wait: 1.03 s, against 0.18 s otherwise.

The VMs had 2 cores each and 2 ms between them, with the clients, their gateway and an S3 store on a thirteenth. A silenced zone was cut off and then lost its power, with its unsynced writes; one of its
operators came back with a new disk. `requorum exercise` checked every request, and times run from the zone's last answer to a probe. With 60 clusters the VMs were at 85% of their CPU.
The 47 failures predate the gentle move of a slow member's clients. A run with it failed 18, on a VM that stalled for 2 s.

Mixed versions ran on those VMs, between two builds from after 2d3517c. With half of the fleet upgraded, 60 clusters were writable 2.3 s after a zone froze.
That upgrade failed 385 requests: the older build's keepers stop abruptly.

### Slow, hung and half cut off

`BenchmarkGreyFaults` in `test/faults/grey` gives one cluster of three and stock etcd 3.7.4 the same fault, on the same three network namespaces. A write is sent every 50 ms, with a
2 s time-out: ours at the stable address, and stock's to each member in turn. One run each, and three of the three-way cut, while other work kept the load average at 100 to 200.

| fault | longest gap in writes | stock's | writes that failed | stock's |
| --- | --- | --- | --- | --- |
| A follower takes 2 s a sync | 0.3 s | 0.4 s | 0% | 32% |
| It takes 1.5 s, and the other follower's machine is drained | 0.3 s | 0.4 s | 0% | 32% |
| Both take 1.5 s | 11.6 s | 11.6 s | 10% | 88% |
| Both hang for 30 s | 30.1 s | 31.9 s | 59% | 62% |
| The leader takes 0.7 s a sync | 0.7 s | 0.7 s | 3% | 8% |
| Its disk hangs | 1.6 s | 1.5 s | 1% | 33% |
| It is paused | 1.0 s | 1.4 s | 6% | 32% |
| A follower can't hear it | 0.1 s | 0.1 s | 0% | 31% |
| Its zone's machines lose the others | 1.1 s | 1.9 s | 1% | 33% |
| Three zones lose each other for 18 s, and two rejoin | 18 s | 28 s | 31 to 45% | 65% |
| The leader's zone is away for 15 s | 1.0 s | 1.2 s | 3% | 30% |
| A follower's is away for 10 s, and then for 15 s | 1.4 s | 0.2 s | 3% | 26% |
| The leader's is away for 1.5 s in every 3 | 1.1 s | 1.1 s | 0% | 27% |

The target is no gap more than 3 s longer than stock's. With two slow followers a write succeeds only by chance, and stock's gap has ranged from 10 to 17 s.

## The storm at f0e6bdd, against ddde32b

A zone and its operator die under 900 writes/s. Of 120 clusters with 510 members and 1 to 16 MB each, 60 lose quorum. Commit f0e6bdd and the last release, ddde32b, each ran this three times, in turn, on one host. Every check passed, and no acknowledged write was lost.

```sh
requorum drill scenarios/storm.yaml --seed 911
```

| | f0e6bdd | ddde32b |
| --- | --- | --- |
| Time to writable: p50, s | 0.39, 0.39, 0.40 | 0.56, 0.50, 0.51 |
| **p99, s** | **0.42, 0.67, 0.40** | **0.73, 0.59, 0.58** |
| The p99 of the clusters that kept quorum, s | 0.22, 0.48, 0.22 | 0.35, 0.31, 0.35 |
| Their writes' p99 during the repair, ms | 19, 32, 21 | 29, 18, 15 |
| Requests that failed at the gateway on a cut connection | 18, 19, 19 | 75, 71, 63 |
| Writes whose outcome a member called unknown | 9, 11, 9 | 0, 0, 0 |
| Writes that failed, with those sent to dead members' own addresses | 1,160, 1,340, 1,355 | 1,310, 1,236, 1,193 |
| All at full size, s | 55, 64, 65 | 60, 56, 55 |
| The busiest operator's cores | 0.91, 0.82, 0.80 | 0.88, 0.82, 0.82 |
| Its memory, MB | 237, 230, 228 | 214, 213, 216 |
| The whole drill's CPU, s | 1,528, 1,661, 1,623 | 1,682, 1,443, 1,407 |

In the second run of f0e6bdd the first outages had a p99 of 0.42 s, and two clusters later waited 0.26 s more. The two commits don't face quite the same test. New clusters' first leaders are spread now, so the dead zone leads about a third of the clusters that keep quorum. In ddde32b it led them all. On a host that withheld up to a fifth of its CPU, one run of commit 919c14c had a p99 of 2.3 s.
