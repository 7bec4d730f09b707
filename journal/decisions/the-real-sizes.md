# The storm at real sizes, and the full fleet

**The questions, written before the runs.** One 32-core machine can't answer these.

1. `storm-real` holds 890 GB, on disks that must each have a speed of their own. Does a database's size change the time to writable? How soon has a lone voter of 8 GB a second
   database, how near does the repair come to the disks' limit, and what does it cost the other clusters?
2. `harborline` has 17,000 members, which need hundreds of cores. Does a recovery take as long when there are 600 at once, on a real network? What does the fleet use, and is anything
   taken for dead when nothing has failed?
3. Asked after those two: does a part of that fleet lose a write if the survivors lose their power, and their unsynced writes, in the middle of the recovery?

[The page of earlier runs](earlier-runs.md#the-storm-at-real-sizes) has the figures of the valid runs. Both missed most of their targets, and neither lost a write.

## Every run

All were on VMs 2 to 3 ms apart, and took 820 core-hours together.

| run | VMs | code | what came of it |
| --- | --- | --- | --- |
| 12 of `storm-real`'s clusters, at full size | 18 | 324fe35 and the new drill | Invalid. The loading failed: one member was killed for its memory, and the cluster then refused puts |
| The same | 18 | d01cb1d | Invalid. A zone was taken for sick with no fault, and its members were moved before the loading began |
| The same, seed 701 | 18 | d01cb1d | Invalid. All six recovered in 0.42 s, by the operators' logs. It was ended after seven minutes, with the 8 GB cluster still on one voter and no history check |
| A tenth of `harborline`, seed 711 | 27 | 7570973 | Invalid. With 18 members to a core the survivors ran out of CPU, and some clusters were unwritable for two minutes. Our own time limit ended it before the history check |
| A twentieth, seed 712 | 27 | bda9db0 | Valid, with 10 members to a core: p50 0.72 s and p99 1.3 s. The write p99 before the fault was 21 ms |
| `storm-real`, seed 702 | 143 | 7570973 | **Valid:** p50 0.96 s and p99 24.5 s |
| `harborline`, seed 721 | 255 | 76df6a7 and the new pacing | **Valid:** p50 1.5 s and p99 2.5 s |
| That fleet loses a second operator and a rack, seed 722 | 255 | the same | Valid |
| A twentieth loses a zone and then all power, seed 723 | 24 | f0c155d | Valid |

Four rehearsals ran on one machine, with 20 and 80 MB in place of 2 and 8 GB. All passed, with a p99 of 2.1 s before the verdicts on places, and 0.90, 10.4 and 0.31 s after.
The last two were of one build. The slow one shared its disk with other work, and the quick one had its disks in memory.

## Getting the data in

The [last attempt](hot-recovery-at-scale.md) ran out of memory while loading, and guessed at a backlog. The guess was right. A write waits only for the member that took it to apply it, so
a slower member falls behind without bound, even if it leads. One was 19,000 entries of 128 KB behind, and another reached 9.7 GB. The drill now waits for every member after each 64 MB.
**The product still has no such bound.** A follower that stopped taking entries would have one, but would then look cut off, and might need a snapshot again and again.

The VMs' file systems claimed 252 GB and had 24 free, so the reserve of a tenth took most of the room. Each machine got a file system of its true size on a loop device.
That made a sync take 0.8 to 10 ms, by the VM.

The false verdict came 3 s after the clusters were created. One of the zone's four VMs had a third of its CPU stolen, and all four had just freed gigabytes. All three operators found the zone's echoes late,
and 11 of 12 clusters were recovered elsewhere. We could not tell whether the network really was late. No later run had such a verdict, but repairs are now paused while a drill loads its data.

## What `storm-real` showed

**Size does not slow a recovery.** The 8 GB clusters first took writes after 0.45 to 0.84 s, and the 2 GB ones after 0.53 s at the median. The number is 24.5 s because it adds every later wait of over 250 ms in an
eleven-minute repair.

| cause | who suffered | now |
| --- | --- | --- |
| After the loading, one cluster's archive was minutes behind. Both of its new mirrors reached back for it, and were sent what looks like the whole log, 340 MB. Four keepers' memory jumped, and their disks stalled | That cluster for 11 s. Four others failed a probe in their first 10 s, which also counts as 11 s; the one that we traced shared those keepers | A mirror no longer reaches for an archive that its member's log can't meet. That has a unit test, and no run. A backlog that the log does reach is still sent in one piece |
| Two disks of 24 GB fell to their reserve, each with a member of 11 GB. The likely cause is the copy for a backup | Three clusters refused puts for about 20 s | As designed. The sizing guide leaves room for that copy |
| Not traced | Most clusters, for 0.25 to 4 s at a time | Open. With one or two voters, every write waits for a disk that is also copying |

**Copies ran at half of the disks' speed.** A member now logs what its copy waited for:

| seconds, median and worst | transfer | of that, waiting for the source | and on the disk | install |
| --- | --- | --- | --- | --- |
| 142 copies of 2.7 GB, which need 22 s | 51, 122 | 25, 103 | 20, 71 | 4, 25 |
| 15 of 10.8 GB, which need 86 s | 211, 352 | 139, 297 | 76, 90 | 35, 56 |
| 17 of 2.7 GB, with the new pacing | 38, 59 | 25, 51 | 17, 23 | |

Several receivers wrote 34 to 38 MB/s with idle CPUs, and the floor of [the pacing](pacing-repairs.md) is 33. Any piece that took 10 ms added half to the gap, and a long gap shrank more slowly than a short one. So one
stray wait in 13 s held a copy at the floor. The gap now grows with the length of the wait, and shrinks with time. In a model with one wait of 15 ms a second, that gives over 95 MB/s in place of 35.
The last row flatters it: the traffic had stopped, and three more copies had not ended in time to be counted. Our first look cleared the pacing, since it gave 106 MB/s on an idle disk.

The source is the larger part, and is not fixed. It reads, checks, encodes and encrypts in step, and its pages were not all in memory. Even at the disks' speed the targets are out of reach: 8 GB of values make
a database of 10.8 GB, which takes 103 s at the paced rate, and a lone voter sends to one member at a time.

With 16 GiB the 8 GB copy did not fit in the page cache. Its install scans the file three times, and had not ended after 160 s. The full run gave the survivors 24 GiB.

25 of 233 new members waited about 3 s for a certificate. They seem to ask the dead operator first. That is open.

## What `harborline` showed

Most racks were found down after 0.2 to 0.3 s. One host stopped its processes 0.2 s late, so the verdict on the zone, and with it on the zone's operator, came at 0.48 s. No recovery was decided before 0.7 s.

| milliseconds, the median at each operator | suspect | close | seal | decide | start | open | lease |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `storm-real`, 60 recoveries | 267, 293 | 43, 47 | 26, 13 | 50, 51 | 77, 87 | 30, 34 | 11, 10 |
| `harborline`, 600 | 944, 1,046 | 102, 163 | 22, 31 | 93, 147 | 41, 59 | 80, 90 | 17, 17 |

The members' stages are no slower, and the ledger's are two to three times slower. "Suspect" is a queue. Each operator closed generations in waves of 64, one for each commit of the ledger, because a look keeps its turn until its write has ended.
Freeing the turn sooner is three lines, and is in the history as "Free a look's turn once it has decided on a recovery". In a modelled fleet on a busy host it halved "suspect", but the p99 stayed at 2.6 s
and the median rose from 2.1 to 2.5 s, in one run each. So it was taken out again. It is the first thing to try in the next full run, where the operators had CPU to spare.

The operators had finished 599 recoveries by 1.73 s, and clients saw a p99 of 2.5 s. We have not found where the rest goes. Even the clusters that kept quorum took 0.63 s at the median, against 0.34 s in the twentieth.
The drill's own extra probes add up to 160,000 writes a second at that moment. Nor do we know why the write p99 was 65 ms before the fault. It was the same after the repair, so the dead zone's busier hosts were not the cause.

**Leave slack.** A member that costs 15 millicores needs about 100 on its host. With 55, the hosts were half busy before the fault and up to 98% busy after it, and six clusters that had kept their quorum were recovered too.

## The hosts of the full fleet

These hosts were enough for `scenarios/harborline.yaml`, with 4 GiB for each core. The whole run takes about six minutes.

| hosts | cores each | run |
| --- | --- | --- |
| 1 | 4 | The scheduler |
| 16 | 4 | A gateway, with `--gateways 16` |
| 3 | 8 | An operator |
| 42 | 7 | The machines of `z0`, which dies |
| 168 | 8 | The machines of `z1` and `z2` |
| 16 | 5 | A shard of the drill |
| 9 | 3 | The store |

Give the surviving zones a core for every 10 members or fewer. With 18, they ran out of CPU after the fault.
