# Earlier runs

[Performance](../docs/performance.md) has the current figures. These are the runs that they replaced, and the runs that failed.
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
