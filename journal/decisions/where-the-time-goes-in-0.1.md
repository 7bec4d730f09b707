# Where the time goes in release 0.1

**The questions, written before the runs.** 1. At full size, where does the time to writable go? 2. With databases of 2 and 8 GB and with traffic, how long do a recovery, its repair and a return from a loss of power take?

Each figure is from one run of commit 35b5c1e1, with timers added and the disks' true size given to it. The VMs' traffic passes through tunnels on their own cores, which is slower than a real network. Their speeds vary, and their clocks agreed within 6 ms. The runs took 646 core-hours: 469, 171, and 7 for rehearsals.

## 1. `harborline`

4,000 clusters of 1 to 64 MB, on regional volumes, took 30,000 writes/s on 255 VMs with 2,006 cores (seed 851). **The run is valid: every check passed, and none of 5,088,129 acknowledged writes was lost.** Before the fault the product used 295 cores and 450 GB.

### (a) The time, and the least possible

| seconds | p50 | p99 | last | least possible (calculated) |
| --- | --- | --- | --- | --- |
| **Time to writable, 600 that lost quorum** | **1.33** | **5.8** | **11.0** | 0.20 to 0.26 |
| Its first outage alone | 1.27 | 1.84 | 1.96 | the same |
| Time to writable, 3,400 that kept quorum | 0.32 | 6.3 | 12.2 | 0.16 to 0.18 |
| Its first outage alone | 0.31 | 0.44 | 2.07 | the same |
| Full size | 88 | 125 | 139 | 115 |

| ms, under traffic, before the fault | p50 | p90 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| Round trip | 2.2 | 4.7 | 14 | 47 |
| Sync | 0.5 | 1.0 | 3.9 | 15 |

The least is `suspectAfter`'s 150 ms, plus my estimate of 20 round trips and the journal's 15 syncs in series, at their p50 and p90. For an election I counted 5 and 3. Full size is 5,375 moves at the scheduler's 50 a second, plus one move. Today each recovery also costs its operator 16 to 19 ms of CPU, with all else that the fault sets off, so 300 need 0.6 s even on eight full cores. In section 2, 22 recoveries at once took 0.35 s.

### (b) Phases

| ms after the fault, lost quorum | half | 90% | last | its own length, mean |
| --- | --- | --- | --- | --- |
| Verdict, at the two operators | 169, 176 (19 racks) | | 207, 237 (the zone) | |
| Alarm reaches the owner | 243 | 297 | 408 | |
| First look ends | 469 | 545 | 596 | 211 |
| Close | 607 | 851 | 856 | 247 |
| Seal | 670 | 900 | 945 | 43 |
| Decide | 822 | 1,207 | 1,221 | 246 |
| Carry | 936 | 1,257 | 1,681 | 67 |
| Open | 1,195 | 1,709 | 1,778 | 309 |
| Lease, as the operator hears it | 1,253 | 1,740 | 1,805 | 40 |
| **First client write** | **1,236** | **1,735** | **1,849** | |
| Second database: 375 with two survivors | 1,941 | 2,091 | 2,182 | |
| Second database: 225 lone voters | 41,800 | 43,700 | 45,800 | |
| Full size | 50,900 | 57,400 | 98,100 | |

| ms after the fault, kept quorum | half | 90% | last |
| --- | --- | --- | --- |
| Members are told | 211 | 247 | 318 |
| Gateway moves the client (910 clusters) | 214 | 254 | |
| New leader (950 lost theirs) | 265 | 323 | 400 |
| First write in those 950 | 298 | 370 | 1,245 |
| Longest wait in the other 2,450, which the drill charges 0.3 s | 31 | 76 | 473 |
| Full size | 91,900 | 119,200 | 139,200 |

| ms, p50 / p99; a failure counts as 2,000 | before | first 2 s | repair | after |
| --- | --- | --- | --- | --- |
| Lost quorum: writes | 14 / 55 | 569 / 2,000 | 15 / 100 | 14 / 126 |
| Reads | 9 / 49 | 534 / 1,721 | 11 / 84 | 9 / 94 |
| Kept quorum: writes | 10 / 62 | 12 / 2,000 | 15 / 108 | 14 / 128 |
| Reads | 7 / 51 | 9 / 410 | 12 / 94 | 9 / 110 |

### (c) What the hosts did until the 90%, at 1.74 s

| % of 8 cores, sampled every 25 ms | computing | kernel and sending | withheld | idle | disk busy | packets out/s | dropped |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Operator that led the ledger | 39 | 15 own, 17 network | 1 | 28 | 5 | 22,600 | 704 |
| The other operator | 31 | 13 own, 17 network | 1 | 39 | 4 | 19,100 | 1,077 |
| Gateways and clients, median host | 10 | 17 | 1 | 70 | 0 | 5,600 | 0 |
| Members, median host | 15 | 22 | 1 | 61 | 29 | 7,800 | 0 |

**Clusters mostly waited for the ledger: 1.0 s of the 1.14 s after their recovery began.** Members were quick: a freeze took 2.6 ms and a carry 27 ms at the median. The ledger held no election, and its disk was nearly idle. An average write spent 45 ms queued, 145 ms in Raft and 47 ms with the holders. Three things slowed it, in turn:

1. **0.1 to 0.45 s: the verdict and its echo filled the operators' links.** The zone fell in two pieces, each told early and again when certain, in 2,557 `agent/down` calls. The 672 agents then sent **each operator over 5,000 reports between 200 and 350 ms**, 20 times the usual rate. All the drops fell at that peak, of 50,000 packets/s each way, and pings took 100 ms. The first look's `ReadFloors`, a ledger read, took 212 to 248 ms, while agents answered in 19 to 58 ms.
2. **0.5 to 1.0 s: bytes.** A recovery's three records are 1.5, 6.6 and 2.6 KB, or 6.4 MB in all. Offering them to the holders sent 26 MB by 1.8 s, and 10 MB more was addressed to dead ones. Batches of 128 took 42 to 185 ms in Raft.
3. **1.0 to 1.6 s: the operators stalled, with pings back at 4 to 18 ms.** Their kernel time tripled, to about two cores, while each grew by about 300 MB. I infer page faults on fresh memory. The ledger's leader had also begun its own clusters' rejoins, and had up to 839 runnable goroutines. Raft took up to 355 ms.

The drill's own polling for overviews was 16% of the operators' profile, and each answer is a burst on the same link.

### (d) Why the last were last

- **First write.** 58 of the last 60 belonged to the operator that did not lead the ledger. Its median was 1.69 s, against 1.14 s. Its closes came one batch later, and its openings met the stall. Two carries of 0.68 s were not traced.
- **The p99 of 5.8 s comes from slow hosts, long after the recovery.** 263 clusters had 1,267 later waits, mostly 95 to 145 s after the fault. In 90% of them, a voter's or the client's VM had over 30% of its CPU withheld. Six VMs account for 91% of the seconds. They lost about 60% for up to 50 s, and pings to them reached 0.9 s. **No machine was judged sick**, and the operators ordered only 20 hand-overs. Clusters on none of the three worst had a p99 of 2.4 s.
- **Lone voters ran on one database for 42 s**, of which scheduler calls and other steps took 11 s and their queues 4 s. For 23 s no step was even queued: looks at them were 4.9 s apart at the median, and 9.8 s at p90. I infer that they wait behind looks at the other 3,400.
- **Full size.** The last three each drew a 30 s attach.
- **Kept quorum.** Four clusters waited about 0.8 s more after their election. That was not traced.

### How long a healthy machine is silent

These cover 170 s of traffic, without the 2 s after the fault unless said.

| ms between signs of life | nominal | p99 | p99.99 | longest | longest at both operators at once | longest in those 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| A machine's beats | 45 | 56 to 60 | 105 to 125 | 731 | 664 | 191 |
| A rack's | 15 | 28 | 43 to 56 | 78 | 47 | 123 |
| A zone's | under 1 | 6 to 8 | 14 to 25 | 47 | 28 | 30 |

As a neighbour saw them, with a ping every 10 ms, the 168 surviving VMs' longest silences were 52 ms at the median, 92 ms at p90 and 514 ms at most. Of the gaps, 998 passed 50 ms, 119 passed 100 ms and 9 passed 250 ms. There was no false verdict. From this short sample I infer that two operators could judge a zone after about 60 ms and a rack after about 100 ms, but one machine not within 0.7 s.

## 2. Real sizes

This is three eighths of `storm-real`, with the same data for each machine: 45 machines, 44 clusters and 330 writes/s (seed 861). Of the 22 that lost quorum, two held 8 GB (a file of 10.8 GB) and the rest 2 GB (2.7 GB). Survivors had 24 GiB of memory and a 23 GiB disk, capped at 125 MB/s. The zone's disks never returned.

**Every check passed, and none of 95,667 acknowledged writes was lost. But the run has no valid p99, because I had to free one cluster by hand.** All other figures date from before that.

| seconds, p50 / last | first write | second database | full size |
| --- | --- | --- | --- |
| 2 GB, lone voter (8) | 0.34 / 0.46 | 27 / 88 | 70 / 176 |
| 2 GB, two survivors (12) | 0.35 / 0.40 | 0.6 / 0.7 | 90 / **220** |
| 8 GB, lone voter | 0.32 | 99 | 157 |
| 8 GB, two survivors | 0.38 | 0.7 | 161 |
| Small, kept quorum (22) | 0.20 / 0.33 | | 35 / 36 |
| The disks' limit, for one copy of 2 and of 8 GB | | 22 and 86 | |
| The same for the busiest machine, which wrote 19.4 GB | | | 155 |
| The same with even placement (194 GB on 30 disks, and one 8 GB copy) | | | 86 |

**The repair overfilled a disk, and a cluster then refused puts until a person acted.** Within one second, four new members with 18.9 GB in all were put on one machine, which already had 2.8 GB. The last copy took it below its reserve. At 221 s a healthy cluster there got the `NOSPACE` alarm. It refused 1,390 writes over 281 s, while many other disks had 15 GiB free. Nothing moved, since the scenario turns `rebalance` off. `replace` freed no room in 85 s, as the old volume is kept. Puts resumed within 3 s of my deleting that volume's data. A second machine was filled almost as far.

| ms, p50 / p99 | before | repair |
| --- | --- | --- |
| Writes, 2 GB clusters | 12 / 53 | 12 / 71 |
| Writes, 8 GB clusters | 11 / 65 | 12 / 51 |
| Writes, small clusters | 9 / 30 | 12 / 55 |
| Reads, 2 GB clusters | 8 / 53 | 9 / 60 |
| Reads, small clusters | 6 / 31 | 8 / 43 |

Apart from that cluster, five had later waits of over 250 ms, and the worst time to writable was 2.4 s. In the repair, five requests failed at the gateway. Most clusters' traffic ended by 230 s.

**Copies are quick now, and the slowest wait for their receiver.** The 52 small ones ran at 108 MB/s at the median, and four of the five large ones at 112 to 113. Installs took at most 0.1 s.

- **Placement is uneven.** 42 new members were placed within two seconds. Two machines received 18.9 GB and three nothing, against a mean of 6.5 GB. I infer that each choice missed the others' bookings.
- **A machine receives one copy at a time.** The last four to have queued waited 127 to 166 s, each behind a 10.8 GB copy, and were nearly always refused with "its machine is receiving another copy". Half of all small copies waited over 13 s.
- **One joiner waited 172 s and was then replaced,** because its machine no longer had room.
- **Lone voters' urgent copies can collide.** Two went to one machine, so the second began at 27 s. It then ran at 44 MB/s, from a VM with 36% of its CPU withheld. Another ran at 44 MB/s, idle for 48 s, and was not traced.
- **Other new members were created only 12 to 17 s after the fault,** against 3 s for the urgent ones.

During the loading, at about 28 MB/s, one 8 GB cluster's log outran its archive and left a gap. I waited for its next snapshot before the fault.

### All power lost

The repaired fleet's 30 machines and two operators were then killed together under traffic (seed 862). The machines lost their unsynced writes, and all started again 10 s later with empty page caches. **The run is valid: none of 64,948 acknowledged writes was lost, and no cluster needed a new generation.** The preloaded data was not read back this time.

| seconds after the power returned | first write: p50 | last | full size: last | to read its own file once |
| --- | --- | --- | --- | --- |
| Small (22) | 5.5 | 7.2 | 8 | 0 |
| 2 GB (20) | **89** | 113 | 131 | 22 |
| 8 GB (2) | **198** | 203 | 253 | 86 |

Each machine read all of its databases once, side by side, at a steady 125 MB/s. That took 48 to 158 s, for 5.5 to 19 GB. A large member **then computed for 70 to 85 s more, on under two cores, with its disk idle.** A 2 GB cluster followed its majority's disks by about 12 s. I infer that the index is built only after the whole read. Overlapping the two, and booting each cluster's majority first, look like the gains.
