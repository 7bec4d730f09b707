# Figures on the way to 0.2

These runs were made between release 0.1 and commit 592f6f2f. [Performance](../../docs/reference/performance.md) has replaced some of them, and gives others without the detail that is here. "Now" means the commit that each section names.

Settings are the defaults, and a cell with several numbers has one for each run. "One host" is a 32-core AMD EPYC VM with one disk, which shared its hardware with other VMs.

## Targets

| what | target | verdict |
| --- | --- | --- |
| Every run whose history was checked | No acknowledged write is lost | met |
| [`storm`](#the-storm): clusters that lost quorum | p99 0.3 s | **missed** |
| Those that kept quorum | p99 0.3 s | **missed** |
| Requests that fail | A tenth of the last release's | **missed** |
| [`storm-zonal` and `two-zones`](#other-storms) | p99 0.3 s | **missed** |
| [A storm whose clients keep sending](#measured-from-outside) | p99 0.3 s | **missed** |
| [`storm-crowd`](#under-pressure) | Twice `storm`'s time | met in one run |
| A zone dies under 6,000 clients | No needless recovery, and no lease lost | met |
| Four times the capacity is offered | 80% of the peak is acknowledged | met with puts of 1 KB, unless the clients' own cores fill up |
| A burst with retries | Normal again within 2 s | **missed** |
| A repair at 60% of the capacity | 90% of the writes are acknowledged throughout | **missed** while the second voters start |
| [Short pauses](#one-failure-at-a-time) | No failed request | **missed** when last measured |
| [A neighbour floods puts of 1 MB](#a-shared-disk) | Quiet tenants' p99 30 ms | met |
| That neighbour loses its quorum | 0.5 s | **missed** |
| [`harborline`](#the-full-fleet): time to writable | p99 0.6 s, and at most 1 s | **missed** |
| Its write p99 with no fault | 50 ms | **missed** |
| Its CPU | 150 cores | **missed** |
| Its memory | 500 GB | met |
| [`storm-real`](#large-databases) | Writable as soon as small clusters, and repaired at the disks' speed | **missed** |
| Its fleet loses all power | Writable 15 s after that returns | met, with up to six large members on a disk |
| [`tenfold`](#modelled-fleets) | p99 3 s | **missed** |
| [A lone put](#against-stock-etcd) | 0.85 of stock etcd's time | **missed** |
| A lone get | 0.6 of it | **missed** |
| Other calls | 1.2 each, and a mean under 1 | **missed** |
| [CPU under load](#cpu-and-memory) | Half of stock etcd's | met narrowly, in one run |
| CPU when idle | A third of it | **missed** |
| Members on 32 cores, through a zone's loss | 2,000 | **missed** |

## The storm

A zone and its operator die under 900 writes/s. Of 120 clusters with 510 members and 1 to 16 MB each, 60 lose quorum. Release 0.1 and commit 596dacb4 each ran this three times, in turn, on one host, with the seeds 931 to 933. **Only one run of 596dacb4 is valid, and its p99 of 0.49 s is no better than release 0.1's.** Other VMs took much of the host's CPU from the middle of the fourth run on. No acknowledged write was lost in the five runs that were checked.

```sh
requorum drill scenarios/storm.yaml --seed 931
```

| | 596dacb4 | 0.1 |
| --- | --- | --- |
| The VM's wait for its host's processors, s in all | 14, 626, 995 | 17, 27, 698 |
| Time to writable: p50, s | 0.39, failed, cut short | 0.41, 0.43, 13.4 |
| **p99, s** | **0.49, failed, cut short** | **0.45, 0.45, 50.3** |
| The p99 of the first outage alone, s | 0.49, 0.35 | 0.45, 0.45, 0.69 |
| The p99 of the clusters that kept quorum, s | 0.43, 63.6 | 0.24, 0.34, 49.7 |
| Their writes' p99 during the repair, ms | 61, over 2,000 | 46, 85, 804 |
| Requests that failed at the gateway | 31, 9,244 | 32, 26, 34 |
| Writes that failed, with those sent to dead members' own addresses | 1,014, 8,988 | 1,064, 1,116, 1,590 |
| All at full size, s | 55, 116 | 58, 54, 73 |
| The busiest operator's cores | 1.13, 0.67 | 0.99, 0.97, 0.59 |
| Its memory, MB | 177, 202 | 225, 235, 194 |

The second run of 596dacb4 failed because one cluster that had kept its quorum was recovered needlessly, while the host withheld 8 to 9 cores. The third was slow from before the fault, and was ended after 160 s. Later waits depend on the one disk, which the traffic fills to three quarters and the repair fills up. A host that withholds CPU slows that disk further, and both releases then have waits of many seconds. These runs can't show whether 596dacb4 suffers more from that.

In six shortened storms of a slightly earlier build on a calm host, three of them with a trial change to the gateway, the first outage had a p50 of 0.28 to 0.32 s and a p99 of 0.31 to 0.51 s ([the runs](later-waits-with-wills.md)). The drill counts the least possible time as 0.153 s.

The operators wait 0.15 s before they judge a zone to be down. After that, all the recoveries, elections and clients share one host's cores and disk. [The journal](a-storm-on-one-disk.md) says where the time goes.

### At commit 592f6f2f

Commit 592f6f2f and release 0.1 took turns on the 32-core host, with the seeds 941 to 943. No acknowledged write was lost in the five runs that ended.

| | now | release 0.1 |
| --- | --- | --- |
| Withheld CPU, s | 984, 2, 2 | 1,281, 4, 2 |
| Time to writable: p50, s | Cut short, 0.28, 0.38 | 53, 0.42, 0.37 |
| **Time to writable: p99, s** | **Cut short, 0.31, 0.51** | **79, 0.48, 0.39** |
| The p99 of the clusters that kept quorum, s | Cut short, 0.31, 0.41 | 80, 0.48, 0.22 |
| Requests that failed at the gateway | Cut short, 19, 27 | 5,172, 19, 25 |
| 99% are back at full size, s | Over 140, 70, 55 | 130, 73, 54 |

The first version ran three times in turn with `storm-zonal` and `two-zones`. The host withheld 253 to 531 s of CPU from its runs, and under 30 s from those in between. So withheld CPU may follow from a jam as well as cause one.

### Against other ways to recover

[The contenders](../../docs/reference/scenarios.md#the-contenders) recover stock etcd from the same storm, and are told of the fault after 150 ms. Each ran once on one host, at commit 933be5c, with `--seed 901 --contender NAME`. Requorum's first version, 867abec, ran in its own simulation, which is [an easier one](a-truer-world.md).

| | p50, s | p99, s | all at full size, s | acknowledged writes lost |
| --- | --- | --- | --- | --- |
| `restore` from a backup | 1.5 | 1.9 | 53 | **8,407** |
| `force` a new cluster on a survivor | 1.9 | 2.6 | 53 | **31** |
| `reattach` the volumes elsewhere | 11.4 | 20.1 | 54 | 0 |
| The first version, seeds 902 and 903 | 12.3, 12.1 | 19.3, 20.9 | 56, 66 | 0 |

The backup was only 20 s old, so a real restore would lose more. The first version's run with seed 901 was invalid: the host was short of CPU, and requests were sent late.

### Other storms

In `storm-zonal`, no volume can leave the dead zone, so the repair copies the databases. In `two-zones`, the dead zone has half of the machines. Each ran once on one host, at commit 19643ed, and passed every check.

| scenario and seed | p50, s | p99, s | p99 of the first outage alone, s | p99 of those that kept quorum, s | all at full size, s |
| --- | --- | --- | --- | --- | --- |
| `storm-zonal`, 921 | 6.2 | **35.9** | 1.12 | 58.0 | 111 |
| `two-zones`, 922 | 0.88 | **0.99** | 0.99 | 0.74 | 71 |

Other VMs disturbed both runs: on average, five or six of the 32 cores were waiting for the hardware. In `storm-zonal`, every cluster had slow writes during the repair, and those waits add up. One run can't show how much of that was the host's doing.

### Measured from outside

An independent test program, which is not in this repository, ran the storm once on one host, at commit 13e5d18. It sends a cluster another write every 25 ms while any is unanswered, which came to six times the usual number. No acknowledged write was lost, and 75 requests failed. But **the p99 wait was 2.15 s** where quorum was lost, and 1.83 s where it was kept, and some clusters were not at full size after 155 s. The host was short of CPU, and the program itself lagged by up to 0.54 s.

At commit 19643ed, it paused a zone for 0.08 s, and members and operators for up to 0.6 s, again and again. No request failed, and none waited over 0.62 s.

## The full fleet

`scenarios/harborline.yaml` has 4,000 clusters and 17,000 real members, most of 1 to 2 MB, and takes 30,000 writes/s. Release 0.1 ran it once, with seed 851, [on 255 VMs](../../docs/internals/many-hosts.md) with 2,006 cores. A round trip between the VMs took 2.2 ms and a sync 0.5 ms at the median, and their traffic passed through tunnels on their own cores.

A zone and its operator died, and 600 clusters lost quorum. **Every check passed, and none of 5,088,129 acknowledged writes was lost.**

| | result |
| --- | --- |
| Time to writable | p50 1.3 s, **p99 5.8 s**, at most 11 s |
| Its first outage alone | p50 1.3 s, p99 1.8 s, at most 2.0 s |
| The time to writable of the 3,400 that kept quorum | p50 0.32 s, p99 6.3 s, at most 12 s |
| Their first outage alone | p50 0.31 s, p99 0.44 s, at most 2.1 s |
| All at full size | 139 s |
| The write p99 of those that kept quorum | 63 ms before the fault, and 105 ms in the repair |
| Cores and memory before the fault | 295 cores and 450 GB |
| Racks or zones wrongly judged to be down | None |

A recovery spent 1.0 s of its 1.14 s waiting for the ledger. The later waits came long afterwards, mostly from six VMs that lost about 60% of their CPU to their neighbours. [The journal](where-the-time-goes-in-0.1.md) has every phase.

**This release has no valid figure here.** Its one run, at commit 9972b86e with seed 852, was on VMs that were far more starved: a quarter of the surviving hosts lost over 30% of their CPU during the outage. The run failed, because 15 clusters that had kept their quorum were recovered needlessly, and 250 clusters were never checked. The others lost none of 9,117,869 acknowledged writes. Of the 600 that lost quorum, 596 recovered by their wills. The first outage of those that were checked was 0.54 s at p50 and 2.9 s at p99, and later waits took the p99 to 11 s. [The journal](where-the-time-goes-with-wills.md) has the phases and the causes.

**A quarter of that fleet has a valid run,** at commit aaaeb3b8 with seed 853, after the work on starved hosts. It had 1,002 clusters and 7,500 writes/s on 71 VMs, with as many members on each as the full fleet has. The operators and the scheduler had only a quarter of their load, and an eighth of the surviving hosts lost over 30% of their CPU in the outage. No cluster was recovered needlessly, and none of 1,170,520 acknowledged writes was lost. [The journal](a-quarter-on-starved-hosts.md) has the phases.

| a quarter of the fleet, s: p50, p99 and the last | time to writable | its first outage alone |
| --- | --- | --- |
| The 151 clusters that lost quorum | 0.33, **2.1**, 3.0 | 0.32, 0.74, 0.81 |
| The 851 that kept it | 0.28, 2.8, 4.7 | 0.27, 0.51, 0.99 |

At commit 36acd11, a fleet of the full size had recovered from the same fault, and then lost a second operator and a rack, with seed 752. The last operator took the ledger over in 0.8 s, and no probe waited over 1.2 s. About 20 s later, every surviving machine and that operator lost power, with their unsynced writes, and were started again within seconds. Clusters were away for 13 s at the median, and 21 s at most. Every check passed, and none of 2,478,291 acknowledged writes was lost.

## Large databases

### In a fleet

Three eighths of `scenarios/storm-real.yaml` ran three times [on plain hosts](../../docs/internals/many-hosts.md#with-no-simulation): 45 machines, 44 clusters and 330 writes/s. Twenty clusters held 2 GB and two held 8 GB, in files that were aged offline, and all were compacted every five minutes. Each machine was a VM with up to six such members, 4 GiB of memory including its page cache, and a disk of 125 MB/s each way and 3,000 requests a second. The VMs' traffic passed through tunnels on their own cores, and their speeds varied.

In each run all power was cut for 10 s, with seed 871. Then a zone died with its disks, with seed 872, and the 22 large clusters lost their quorum. **Every check passed, and no acknowledged write was lost.** The limits on disks and memory were lifted to read the data back, which was done after the second fault.

The builds differ, since each run led to fixes. The first was near commit 6057f414, and the third near bcb9cac8. After the third, the disk's budget was made more cautious, which has run only against a modelled disk. [The journal](aged-databases-on-many-hosts.md) has each change. Release 0.1 ran once, on files that were not aged and with 24 GiB for each machine.

| | release 0.1 | first | second | third | target |
| --- | --- | --- | --- | --- | --- |
| CPU withheld in the repair: the median machine and the worst, % | | 4, 39 | 12, 25 | 7, 63 | |
| The last first write after the power returned, s | 203 | 6.6 | 7.9 | **2.7** | 15 |
| The first outage after the zone's loss: p50 and p99, s | 0.35, 0.46 | 0.35, 0.42 | 0.27, 0.43 | 0.24, 1.1 | |
| Time to writable with later waits: p99, s | Invalid | 1.2 | 0.48 | **5.1** | That of small clusters, missed |
| Those clusters' write p99 before the fault and in the repair, ms | 53, 71 | 43, 111 | 42, 69 | 42, 121 | |
| The median copy of 2 GB, MB/s | 108 | 74 | 70 | 77 | 100, missed |
| The median copy of 8 GB, MB/s | 112 | 72 | 40 | 65 | 100, missed |
| The last lone voter of 2 GB has a second, s | 88 | 42 | 48 | 164 | About 28, missed |
| The lone voter of 8 GB has, s | 99 | 157 | 269 | 132 | About 98, missed |
| All at full size, s | 220 | 251 | 562 | **246** | 121, missed |
| The most memory that a member had of its own: before the fault and in the repair, MB | | 230, 546 | | 222, 546 | 100, missed |

The least possible time to full size is 93 s, which is one reading of the largest file. The members were scrubbing before the fault, as they do after a start. A power cut with 17 large members on each disk, as in `scenarios/power-dense.yaml`, has not been run.

### One member

These come from `scripts/aged-member`, for one lone voter with values of 1 KB. Its file is made to look aged, with its pages in random order. Its disk is capped at 125 MB/s and 3,000 operations a second, and its memory is not limited. Before each step it is killed, and its files are evicted from the page cache. It shared three cores and the real disk of a host whose load average was 70 to 140, so the counts are surer than the times. Each size ran once: 2 GB at commit 41e4e649 with a short log, and 8 GB at b005a355 with a log of an eighth of its size. Release 0.1 started once, on a file of 2 GB of values that was aged by real writes.

| | release 0.1, 2 GB | 2 GB | 8 GB | target |
| --- | --- | --- | --- | --- |
| The file, GB | 3.2 | 2.9 | 11.6 | |
| A cold start serves after, s, in three or four starts | 40 | 0.4 to 0.5 | 1.2 to 2.2 | 3 |
| It reads, MB | 3,290 | 20 to 26 | 52 to 86 | 100 |
| The source of a cold recovery is rewritten and serves after, s | | 2.3 | 2.9 | |
| A start with no index serves after, s | | 27 | 110 | |
| The member's own memory at the end of a compaction, MB | 890, after its start | 36 and 40 | 86 | 100 |
| The same just after a start, MB | 890 | 35 to 57 | 89 to 164 | 100, missed at 8 GB |
| Reads for each row that a cold compaction deletes, with those of the puts meanwhile | | 1.8 for 36,000 rows, 2.5 for 2,250 | 2.5 for 11,250 | 2, missed for few rows |
| A put's p99 meanwhile, ms | | 111 and 28 | 109 | 50, missed |

Memory is higher while a member holds log that it has just read, or reads its whole database: up to 199 MB at 2 GB, and 373 MB at 8 GB after a start with no index. Commit e03b3940 returns both sooner, and has run only at 1 GB, where a member had 22 to 42 MB throughout. A member with 2 GB used 0.6 millicores more than an empty one, in one idle run of two minutes at commit 2606dc8d.

In `scenarios/heavy-2gb.yaml`, one cluster with 2 GB of values loses two of its three members. It was writable after **0.23 s**, and at full size after 48 s. That is one run on one host, at commit 19643ed with seed 923, and every check passed.

The next figures are for an aged file of 1.72 GB, with values of 1 KB, evicted from the page cache, on a disk with the same caps. They time one member's database alone, with no network or log, on a busy host. Each is the worst of three or four runs, but release 0.1's scrub and snapshot ran once. The journal has the method, for [copies](reading-in-the-files-order.md) and for [compactions](a-compaction-that-reads-little.md).

| | release 0.1 | now | target |
| --- | --- | --- | --- |
| A copy is read at, MB/s | 14 | 112 | 100 |
| A scrub, before its pacing, MB/s | 14 | 109 | 100 |
| A snapshot, MB/s | 13 | 75 | |
| A compaction of 2,250 rows: reads for each | 183 | 2.9 | 2 |
| A put's p99 meanwhile, ms | 695 | 82 | 50 |

One compaction of 27,000 rows took 2.07 reads for each, and a put's p99 was 24 ms.

## Modelled fleets

`requorum sim model` runs three real operators and their ledger against modelled agents and members, which answer the real calls over TLS. There is no data, client or gateway. A zone and its operator die, and 15% of the clusters lose quorum. `--round-trip` slows the calls to the machines, and `--ragged` has the racks die one by one.

```sh
scripts/tenfold ./requorum 40000 924   # clusters and seed
```

With 4,000 clusters, 600 lose quorum. Commit 4901676e ran that three times on one host, with the seeds 1 to 3 and the operators on 8 cores, in turn with the same program from before [wills](../../docs/concepts/recovery.md#wills). One process plays all the machines. An heir's own work is a fixed wait there, so this measures the operators' part.

| | with wills | before them, at 2606dc8d |
| --- | --- | --- |
| Time to writable: p50, s | 0.33, 0.26, 0.29 | 1.44, 0.74, 0.81 |
| **p99, s** | **0.35, 0.28, 0.31** | **1.52, 0.78, 0.87** |
| The operators' CPU until then, in core-seconds | 1.3, 1.0, 1.3 | 8.8, 5.1, 5.3 |
| The last recovery is in the ledger, s | 1.8, 1.8, 1.8 | 1.5, 0.8, 0.9 |
| The busiest operator's memory before the fault, MB | 406, 387, 378 | 307, 305, 315 |

`tenfold` has 40,000 clusters, and **has no current figure.** In one run of commit 4901676e, all but 7 clusters were healthy 150 s after the start, but 2,186 still lacked their wills or mirrors, so the run ended before its fault. Its last whole run was at commit 19643ed, with a p99 of 14.5 s.

### Commands on a large fleet

These are the slowest of three calls each, on a healthy modelled fleet in which every member looks busy. It was started with `requorum sim model --clusters 4000 --machines 600 --steady 100s --keep`, and the operators, the model and the commands shared six cores of a heavily loaded host.

| what | took |
| --- | --- |
| `status` | 0.46 s |
| `top` | 0.85 s |
| `usage --since 24h`, with a minute of accounts | 0.89 s |
| A scrape of an operator, with 52,000 series | 0.43 s |

Gathering the counts and keeping the accounts took 0.02 cores and 32 MB of live heap in each operator. With all 75 days of accounts, `usage` takes about 1.5 s more of CPU time, and they fill up to 35 MB of the ledger. Those two figures are eight times what `go test ./internal/control/ledger -run '^$' -bench AccountsOf` measures for an eighth of the fleet.

## Against stock etcd

Each figure is a ratio to etcd 3.7.4 with mutual TLS, and **over 1 is worse**. It is the median of three turns at commit 24807da, on 16 cores of one host. Round trips between zones were delayed to 1.25 ms, and every sync to 1.6 ms. That commit lacked the [round trip that follows each change](../../docs/internals/member.md#writes).

A *spread* cluster has three members in three zones. A *mirrored* one has two of its three in one zone. Stock's clients are shared among its members. Requorum's go through a gateway with no zone, which chooses a spread cluster's leader, and a mirrored cluster's member in the other zone.

| call, and clients | stock | spread | mirrored |
| --- | --- | --- | --- |
| Put, quiet cluster | 6.2 ms | 0.76 | 0.78 |
| Put, 1 client | 5.6 ms | 0.74 | 0.74 |
| Swap, 1 | 5.7 ms | 0.73 | 0.77 |
| Get, quiet cluster | 4.3 ms | 1.00 | 0.98 |
| Get, 1 | 3.7 ms | 1.11 | 1.11 |
| Serializable get, 1 | 0.45 ms | 8.7 | 8.4 |
| Grant, 1 | 5.4 ms | 0.73 | 0.76 |
| Renewal, 1 | 1.8 ms | 2.07 | 2.04 |
| Lock hand-over | 14 ms | 0.96 | 0.95 |
| Connect and get | 6.8 ms | 1.15 | 1.08 |
| Range of 2 MB | 10 ms | 1.17 | 1.18 |
| Put of 1 MB | 40 ms | 0.93 | 1.25 |
| 3,000 new watches | 7,520/s | 12.2 | 12.9 |
| An event for 1,000 watches | 12 ms | 1.29 | 1.26 |
| Put, 256 | 17,400/s | 1.06 | 1.00 |
| Swap, 256 | 12,900/s | 0.98 | 1.00 |
| Get, 256 | 26,900/s | 1.00 | 1.01 |
| Serializable get, 256 | 55,700/s | 2.10 | 2.09 |
| Nine gets to a put, 256 | 15,500/s | 0.56 | 0.61 |
| Grant, 256 | 12,800/s | 1.11 | 1.01 |
| Renewal, 256 | 34,200/s | 1.14 | 1.15 |
| Geometric mean | | 1.28 | 1.30 |

Another benchmark ran on the host's other 16 cores, and slowed stock etcd's puts of 1 MB and its renewals. **That flatters the renewals with 256 clients:** a run of a slightly older build gave 1.47 and 1.53. With 256 clients, the worst turns were 1.25 for gets, 1.47 for puts, 1.20 for grants and 1.60 for renewals.

Commit 9a63a64, which has that round trip, and release ddde32b each ran some of those calls three times, in turn, with a host to themselves. Each turn lasted 1 s. These are the ratios of a spread cluster:

| call, and clients | 9a63a64 | ddde32b |
| --- | --- | --- |
| Put, 1 | 1.05, 1.09, 1.05 | 0.77, 0.76, 0.75 |
| Get, 1 | 1.08, 1.12, 0.96 | 1.07, 1.05, 1.08 |
| Put, 256 | 1.36, 0.97, 1.04 | 1.19, 0.98, 0.85 |

Other VMs took two to four cores in the last two runs of 9a63a64 and the last of ddde32b. That slowed stock etcd too, so those runs say little about 256 clients. An earlier comparison of commit 458be2a, which has the same round trip, gave 1.65, 1.12 and 1.71 there.

Stock etcd answers a serializable get or a new watch without asking anyone, and a renewal with no sync. Here the member first proves that no recovery has left it behind, which [takes a round trip and a sync](polls.md). [The journal](calls-that-waited-for-nothing.md) also compares calls by JSON, with auth on, with five members and with a large database.

Commit 4d91a37 and release 0.1 then ran the same puts and gets in turn, three times each, with round trips of 1 ms and syncs of 1.5 ms. A lone put and a lone get took as long as before. With 256 callers on a cluster that is spread over the zones, each call now takes more CPU. That is the price of spreading those callers over the members, which [raises the peak](asking-only-the-quickest.md#the-wrong-guess).

| 256 callers | now | release 0.1 |
| --- | --- | --- |
| Puts a second | 13,900 to 15,100 | 11,400 to 12,600 |
| CPU for a put, µs | 574 to 609 | 422 to 465 |
| Gets a second | 28,000 to 31,500 | 29,100 to 30,100 |
| CPU for a get, µs | 354 to 363 | 278 to 301 |
| A get's p99, ms | 18 to 30 | 16 to 17 |

## Under pressure

Twelve clusters of three ran on plain hosts, with one core of an AMD EPYC for each zone, and disks in memory capped at 125 MB/s. Clients had two cores, and used etcd's Go client with mutual TLS. Commit 0da71f07, which lacked the key store and the spreading of clients, and release 0.1 took turns, three times each, and stock etcd 3.7.4 ran beside 0.1. Each cell has the range of the three runs.

Puts of 1 KB were offered on schedule, each with one try of 1 s. These are the puts acknowledged a second, with those of the worst-served cluster in brackets:

| offered | now | release 0.1 | stock etcd |
| --- | --- | --- | --- |
| 4,000 | All | All | All |
| 6,000 | 5,600 to 6,200 (350) | 3,300 to 6,000 (0) | 5,200 to 6,400 (300) |
| 8,000 | 6,400 to 7,200 (345) | 600 to 4,300 (0) | 1,900 to 4,400 (3) |
| 12,000 | 7,200 to 7,300 (314) | 2,200 to 2,700 (0) | 0 |
| 24,000 | 700 to 4,600 (0) | 0 | 0 |

At 24,000 the clients' own cores were full, and they sent their calls up to 1.5 s late. Three clusters with puts of 16 KB and tries of 0.5 s acknowledged 2,200 to 2,400 of 3,000 a second, and 1,100 to 1,800 of 10,000. Release 0.1 acknowledged 200 to 1,300, and none.

| case | now | release 0.1 |
| --- | --- | --- |
| Clients that try four times offer half of the capacity, and twice the capacity for 3 s. Writes are normal again after | 2 to 4 s | Over 12 s in two runs, and at once in the third |
| A zone dies under 6,000 clients, each with a watch and a lease. The longest time with no write, for a client that has to return too | 0.5 to 1.0 s | 4.1 to 10.3 s |
| All of those clients hear events again after | 5.1 to 6.8 s | 4.5 to 10.6 s |
| Needless recoveries in that case | 0 | 0 to 2 |
| A zone dies at 60% of the capacity. The part of the writes that is acknowledged in the worst 5 s of the repair | 74 to 92% | 19 to 99% |
| 1,000 puts of 1 MB at once, to one cluster. Those that fail | 0 | 297 to 988 |
| The most memory that a member takes meanwhile | 0.6 to 0.8 GB | 1.6 to 5.4 GB |
| A lone put of 100 bytes, of 100 KB and of 1 MB, in the median run | 2.7, 4.6 and 18.2 ms | 2.8, 4.7 and 17.7 ms |

Each program was offered its own measured capacity, which was 5,300 to 9,100 a second now and 4,100 to 6,800 for release 0.1. The links had no delay. A request of over 64 KiB takes one more round trip to its client than it did in 0.1.

These were measured the same way on later commits, which have the key store, the spreading of clients and repairs within the headroom. Other work shared the host, except where a row says that it was quiet.

| case | result |
| --- | --- |
| 24,000 puts a second are offered, in two runs in which the clients kept up | 6,300 and 7,300 are acknowledged |
| Writes are normal again after a burst, in three bursts | 2.0 to 2.8 s |
| The same at commit c8b3579, on a quiet host | Within 15 s after twice the capacity, with 17 elections. Not within 10 s after three times the capacity |
| A zone dies under 4,000 and under 6,000 clients, in that run. The longest time with no write | 0.9 and 2.3 s |
| A zone dies at 60% of the capacity. The worst 3 to 5 s while the second voters start, in two runs | 66 and 77% are acknowledged |
| The worst 5 s of the next minute, in one run | 90% |
| A zone pauses for 0.2 to 0.5 s every 3 s, on a quiet host. How much longer than the first pause the slowest client waits | 0.26 s |
| The same for the next nine pauses | 0.05 to 0.13 s |
| Ranges of 1 MB a second from 4 and from 64 connections, with a core for each member, in one run | 270 and 380. Stock etcd: 380 from 8, and 440 from 64 |
| The same from one connection, which one member serves | 140. Stock etcd: 450 |
| Events a second, to 100 clients with 100 watches each, in two runs | 0.86 and 1.2 million. Stock etcd: 1.0 million |
| A cluster with a limit of 500 writes a second is offered 2,000, on 100 connections | It takes 501 |

`storm-crowd` and `storm` each ran once, on a quiet 32-core host that also carried the clients. The fault came at 10 s, and each run ended before the repair did. The crowd had 8,400 clients on 48 of the 120 clusters. The p99 time to writable was 0.92 s with the crowd and 0.67 s without, and the medians were 0.32 and 0.28 s. No write was lost, and no client lost its lease. The slowest watch was 2.2 s behind.

### A shared disk

Ten clusters of three shared three plain hosts, each with one core of an AMD EPYC and a disk in memory whose writes were capped. Nine took 20 small puts a second, and the tenth kept 16 puts of 1 MB under way. The figures are for 15 s from the flood's second second. Other work kept the host's load average between 50 and 450. Each row is one run unless it says otherwise.

| the disk's cap | the quiet tenants' p99, ms | the flood's puts a second |
| --- | --- | --- |
| 125 MB/s, before [the budget](../../docs/internals/disk.md) | 429 | 45 |
| 125 MB/s, in two runs | 18 and 19 | 40 and 42 |
| 125 MB/s and 3,000 requests a second | 29 | 41 |
| 60 MB/s | 15 | 18 |
| 250 MB/s, where the cores were the limit | 26 | 49 |

The target is 30 ms. With no flood the p99 was 10 to 22 ms.

When such a writer had its majority in a zone that died, it took no write for 0.6 and 0.7 s in two runs, and for 5.2 s before its log was archived by bytes. The target of 0.5 s is **missed**. The verdict takes 0.17 s, and the new mirrors then take 10 to 30 MB.

A lone voter's copy of 1 GB was written at 108 MB/s on such a disk of 125 MB/s, while eight quiet tenants' p99 was 29 ms. That standing work keeps under 40% of a disk has been checked only against a modelled disk, by `go test ./internal/durable/budget`.

## One failure at a time

Twelve small clusters ran on nine plain hosts, with one core of an AMD EPYC for each zone, and disks in memory. Each took 20 writes a second through one gateway, and each write was tried until it was acknowledged, so 0.05 s means no outage. Each cell has the longest time for which any cluster acknowledged nothing. Commit e2fd2e1e, which made no wills, ran three times on a quiet host. Release 0.1 ran earlier on a like one. No acknowledged write was lost.

| failure | now, s | release 0.1, s | target, s |
| --- | --- | --- | --- |
| A leader's machine dies silently | 0.19 to 0.24 | 1.0 | 0.3 |
| A keeper's machine dies silently | 0.20 to 0.25 | 1.0 | 0.3 |
| A leader's disk hangs. The writes that it already had took 1.7 s | 0.24 to 0.25 | 1.3 to 2.0 | 0.3 |
| A leader's process hangs | 0.40 to 0.43 | 1.0 | 0.3, **missed** |
| Two of a zone's three machines and its operator die | 0.29 to 0.36 | 1.1 | 0.35, met in two runs |
| A zone dies over 5 s, in six runs | 0.37 to 0.44 | 1.1 | 0.35, **missed** |
| A whole zone dies | 0.34 to 0.38 | 0.34 to 0.37 | |
| A lone voter's machine dies, by `scripts/last-voters-drill lost`, at commit bcb9cac8 on an overloaded host | 2.6 to 3.4 | | 3, met in one run of three |

A process that hangs keeps its clients for 0.38 s [on purpose](acting-sooner.md#a-process-that-hangs-cant-be-left-in-03-s). A lone voter's machine is [waited for](../../docs/internals/repairs.md#a-machine-that-falls-silent) for 2 s, in case it is only starved. A zone that dies bit by bit takes as long as a whole one, and 50 ms more for the verdict on a single machine.

With members paused again and again for 0.3 to 0.6 s, three runs of about 34,000 writes each failed up to 7 requests in a group of four clusters, where 3 are allowed. Two likely causes have been mended since. Three later runs were on a host whose own cores were withheld, and failed 0, 19 and 32 requests in all, so they settle nothing.

When a gateway's minder was killed, the longest write took 0.05 s in one run on a busy host, at commit 4ec8d9a9. When its carrier was killed, it took 0.14 and 0.20 s in two, against a target of 0.1 s. About half of that is the new carrier's handshakes with the members.

The budget for needless verdicts on single machines is four in a machine's hour. In 170 s of [the full fleet's](#the-full-fleet) traffic and repair, 168 healthy VMs were silent for over 100 ms 119 times. `go test ./internal/core/detect -run Budget -v` replays those silences to the real judges. They bring 3.0 verdicts in a machine's hour if each is on another machine, and 2.1 if all are on six, as most were. Before the fault, no silence was long enough. On that disturbed host, the nine machines above were also paused in turn for those 119 lengths, within a minute. Of about 15,500 writes, 0, 10 and 21 had to be sent again, with 13 to 15 new terms, no recovery and no lost write.

### A zone that stalls

Six clusters had their majorities in one zone, and took 300 writes a second in all. Every process of that zone was stopped once, for the time shown. Each cell has the slowest write that succeeded, and then the writes that failed or had an unknown result. There were two runs of commit 335d967c, on eight cores of a busy host with the fleet's files in memory, so the times are rough. No acknowledged write was lost.

| stall | `suspectAfter: 1s` | `150ms`, the default | `60ms` |
| --- | --- | --- | --- |
| 30 ms | | 0.08, 0.06 s; none | 0.26, 0.06 s; none |
| 100 ms | | 0.18, 0.20 s; none | 0.15, 0.18 s; 0 and 8. One cluster was recovered in one run |
| 200 ms | 0.26, 0.30 s; none | 0.42, 0.27 s; 8 and 8. All were recovered | 0.20, 0.18 s; 3 and 4. All were recovered |
| 500 ms | 0.58, 0.65 s; none | 0.40, 0.28 s; 11 and 9. All were recovered | 0.29, 0.18 s; 6 and 15. All were recovered |

So a needless recovery by will keeps clients waiting about as long as a stall of 0.3 s does. It also leaves one or two writes of each cluster with an unknown result, which waiting does not.

When the zone died instead, the median cluster was writable after 0.25 and 0.22 s by default, and after 0.19 and 0.21 s with `60ms`. The verdict comes 90 ms sooner, but a member must itself have missed its peers for 110 ms, so the gain is about 40 ms.

**`60ms` suits only a site whose racks are never silent for 50 ms,** such as one with machines of its own. On the [full fleet's](#the-full-fleet) shared VMs, a healthy rack was silent to both operators for up to 47 ms, which leaves almost no margin. Raise the setting if stalls of 0.15 to 0.3 s are common, or if an unknown result costs your clients more than a wait does.

### A slow machine

Twelve clusters of three ran on nine plain hosts, with one core of an AMD EPYC for each zone. Each took 20 puts and 10 linearizable gets a second through a gateway, and a put took 3 to 4 ms. The machine with most leaders was then slowed for 8 s, or the one with most mirrors if the clusters had two members in one zone. Its disk was capped at 120 writes a second, or all its processes were stopped again and again. Each case ran three times, in turn with a build of the same commit in which [nothing leaves a slow machine](../../docs/internals/repairs.md#slow-machines). No request failed.

| ms | the worst cluster's median put after 1 s | without | the longest put | without |
| --- | --- | --- | --- | --- |
| A leader's disk is capped | 3.0 to 3.4 | 296 to 326 | 556 to 774 | 695 to 970 |
| A keeper's disk is capped | 3.8 to 4.6 | 240 and 286, and once 4.6 | 407 to 494 | 353 to 484 |
| A leader's machine is stopped for 60 ms in every 100 | 3.1 to 3.8 | 14 to 17 | 59 to 79 | 72 to 90 |
| The same, for 300 ms in every 500 | 3.0 to 3.3 | 3.0 to 3.7 | 195 to 231 | 215 to 228 |

The targets are twice the usual time after 1 s, which is met, and no wait over 0.3 s, which is **missed** for a slow disk. A call that has already reached the slow member waits for two or three of its syncs.

Where many hosts are starved at random, the budget is four verdicts of slowness in a machine's hour, and 20 moves of the lead in a cluster's hour. `go test ./internal/core/strain -run Starved -v` runs the real decisions for eight minutes on modelled hosts, of which a quarter lose over 30% of their CPU at any time. They bring 2.8 verdicts and 16 moves. The hosts that lose over 60% are called slow for 80% of their time, and lead for 5% of it, where chance would give a third.

## CPU and memory

Commit 19643ed and stock etcd 3.7.4 each ran 12 clusters with 50 members in all, with mutual TLS, once on one host. Under load, each cluster took 7.5 writes/s and half as many reads. The figures are CPU time over 20 s, shared among the members.

| millicores for each member | idle | under load |
| --- | --- | --- |
| The member itself | 3.6 | 11.3 |
| Agents, the gateway and operators | 6.5 | 7.4 |
| Stock etcd | 18.3 | 38.1 |
| **The whole product, as a part of stock** | **0.56** | **0.49** |

Under load, a new member had 17 MB of its own memory, and stock's had 23 MB. [The journal](density.md) has what each change gained.

One 32-core host does not carry `storm-dense`, which has 2,040 members and 3,600 writes/s. At commit ddde32b, with their data in memory, the members took 18 cores and 44 GB. Nothing was lost, but clients waited 23 s. The largest scenario that passes there is `storm`.

### Requests of the disk

Six clusters, each with three members and one mirror, took 7.5 puts of 1 KB a second on ext4 with a journal and a volatile cache. These are the sums over all disks for each put, from one run of 30 s for each row. Four syncs make the least possible 8 write requests, of which 4 are flushes.

| | write requests | of those, flushes | KB |
| --- | --- | --- | --- |
| Logs and mirrors that are only appended to | 11.1 | 6.5 | 74 |
| With both [written ahead](../../docs/internals/disk.md#fewer-requests), as now | 9.3 | 4.8 | 46 |
