# The targets of 0.2

Each target of this release stands beside its latest figure. [Performance](../../docs/reference/performance.md) has the methods of the current figures, and [the earlier runs](figures-on-the-way-to-0.2.md) have those of the rest. A figure is of the commit that those pages name, which is often not the release's last.

## The main job

| target | latest figure | verdict |
| --- | --- | --- |
| `harborline`, first outage: p99 0.4 s | 2.0 s where quorum was lost, and 0.87 s where it was kept. [What stands in the way](the-whole-fleet-with-wills.md#what-stands-in-the-way) | missed |
| The same with later waits: p99 0.6 s, and none over 2 s | 2.5 s, and at most 22 s. Where quorum was kept, 4.5 s and at most 86 s | missed |
| `harborline` with `suspectAfter: 60ms`: 0.25 s | Not measured for a zone. A rack's death took 0.72 s at the median, and brought three needless recoveries | not measured |
| `storm`: p99 0.3 s | 0.38, 0.34 and 0.38 s | missed |
| `storm-zonal`: p99 0.3 s | 0.35, 0.32 and 0.41 s | missed |
| `two-zones`: p99 0.3 s | 0.56, 0.67 and 0.36 s | missed |
| From the verdict to the first write, for 1, 12 and 60 clusters: 15, 25 and 100 ms | Not measured for 1 and 12. For 60, the storm's p99 less the verdict's 0.15 s is over 150 ms | missed |
| `tenfold` starts in a minute | Not started after 170 s | missed |
| Its operators' part takes 1.5 times that of 4,000 clusters, and all is recorded in 10 s | Not measured | not measured |
| Most operators die with the zone: 1 s | Not measured | not measured |

## Large databases

| target | latest figure | verdict |
| --- | --- | --- |
| A member starts in 3 s, and reads 100 MB | 0.5 s and 26 MB at 2 GB, and 2.2 s and 86 MB at 8 GB | met |
| Reads after a start are at most twice as slow | Not measured | not measured |
| The first write after a power cut: 15 s | 6.6, 7.9 and 2.7 s | met |
| The same with 17 members on a disk: 30 s | Not measured | not measured |
| A compaction makes two reads for each deleted row | 1.8 for 36,000 rows, and 2.5 for fewer | missed for few rows |
| A put's p99 meanwhile: 50 ms | 28 to 111 ms on an overloaded host, and 12 ms with a smaller file on a calmer one | met in one run |
| A comparison of copies reads no row | It [compares checksums](comparing-by-checksums.md) | met by design |
| A member's own memory at 2 GB: 100 MB | 35 to 57 MB after a start, and 53 MB in a copy of 1 GB. A fleet's repair had 546 MB at 8 GB before [that was mended](what-held-large-copies-back.md#memory) | not measured again in a fleet |
| Its CPU with 2 million keys: 3 millicores more than with none | 0.6 more, in one run | met |
| A copy of an aged database: 100 MB/s | 112 for the database alone, and 70 to 77 in a fleet | missed in a fleet |
| A lone voter's second database: about 28 s at 2 GB | 42, 48 and 164 s | missed |
| Full size after a zone's loss: 121 s | 251, 562 and 246 s | missed |
| Standing work takes under 40% of a disk | Checked only against a modelled disk | not measured |
| `harborline` uses 240 cores | 341. Release 0.1 used 295, on calmer hosts | missed |

## Under pressure

| target | latest figure | verdict |
| --- | --- | --- |
| A zone dies under 6,000 clients: no recovery, and no lease lost | None of either | met |
| Clients that stayed connected wait under 0.5 s | 5.1, 1.0 and 1.2 s, for a client that has to return too | missed |
| A zone dies at 60% of the capacity: 90% of the writes are acknowledged throughout | 67, 88 and 78% in the worst 5 s | missed |
| Four times the capacity is offered: 80% of the peak | 6,300 and 7,300 a second where the clients kept up, and as few as 700 where they did not | met in part |
| A burst with retries: normal within 2 s | Within 10 s in two runs, and stuck after 20 s in the third | missed |
| 1,000 puts of 1 MB at once: bounded memory | 0.6 to 0.8 GB | met |
| A neighbour floods puts of 1 MB: quiet tenants' p99 30 ms | 26, 15 and 15 ms | met |
| That neighbour loses its quorum: 0.5 s | 0.24 and 0.65 s | missed |
| Ranges and watches on a busy cluster: stock etcd's rate | Ranges 380 against 440 a second, and events 0.86 and 1.2 million against 1.0 | missed |
| A zone pauses again and again: no client waits much longer than a pause | 0.26 s longer for the first pause, and at most 0.13 s for the next nine | met |
| `storm-crowd`: twice `storm`'s time | Two whole runs were ended after 170 s, and clusters were unsteady for over 90 s | missed |

## Single failures

| target | latest figure | verdict |
| --- | --- | --- |
| A slow machine: writes take twice the usual time within 1 s, and none fails | 3.0 to 4.6 ms against 3 to 4, and none failed | met |
| A slow machine: no wait over 0.3 s | Up to 0.23 s for a starved one. For a slow disk, 0.42 to 0.53 s in the latest three runs, and up to 0.77 s before | missed for a disk |
| A leader's or a keeper's machine dies: 0.3 s | 0.19 to 0.25 s | met |
| A process hangs: 0.3 s | 0.42 to 0.43 s | missed |
| Two thirds of a zone die: 0.35 s | 0.24 to 0.30 s | met |
| A zone dies over 5 s: 0.35 s | 0.36 to 0.44 s | missed |
| A leader's disk hangs: 0.3 s | 0.25 to 0.30 s | met narrowly |
| A lone voter's machine dies: 3 s | 2.6 to 3.4 s | met in one run of three |
| A gateway crashes: 0.1 s | 0.06 to 0.07 s for its minder, and earlier 0.14 and 0.20 s for its carrier | missed for the carrier |
| A gateway hangs: 0.5 s | 0.06 to 0.07 s for its minder, and 0.46 s in one earlier run | met |
| No request fails in `storm` with `gateway: retry` | 3 failed, against 29 with `pass`, in one run each | missed |

## Against stock etcd

These targets are older than this release.

| target | latest figure | verdict |
| --- | --- | --- |
| A lone put takes 0.85 of stock etcd's time | 1.03 to 1.07 | missed |
| A lone get takes 0.6 of it | 1.09 to 1.11 | missed |
| Half of its CPU under load, and a third when idle | 0.54 to 0.61, and 0.58 to 0.62 | missed |
| No call is slower than in release 0.1 | Small lone calls are unchanged. A put of 1 MB takes about 3 ms longer, and a busy spread cluster takes 15 to 35% more CPU for a call | missed |
