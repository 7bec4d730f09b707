# Aged databases on many hosts

**The question, written before the runs.** [The key store](a-key-store-of-our-own.md) has been measured only on a lone member. With aged, cold databases of 2 and 8 GB, capped disks and 4 GiB for each machine, how soon does a fleet take writes after a power cut, and how near does the repair of a lost zone come to the disks' limit? One host can't say, since the fleet holds 340 GB on 45 disks that must each have a speed of their own.

**A second question, written after the first run.** Scrubs made half of the reads in that repair. How much sooner does it end once they give way to copies?

**A third, written after the second run.** Its hosts were more starved, and copies stayed at their least pace for minutes. On the same hosts, does the repair get its speed back once stalls that pacing can't cure are passed over, and what does that cost the tenants?

## The runs

Each was three eighths of `storm-real`, on 55 VMs with 177 cores. The second and third were on the same VMs. With one rehearsal they took 161 core-hours. [The manual](../../docs/reference/performance.md#in-a-fleet) has the set-up and the main figures. All passed every check, with 82,741, 113,530 and 92,740 acknowledged writes in the zone's loss. The first fleet also lost its power after its repair, with seed 873, and the last cluster took writes 5.4 s after that returned.

| run | what was new in it |
| --- | --- |
| 1 | Nothing |
| 2 | Scrubs give way to copies, and a limit that was learned under a scrub is dropped. Also the end of a deadlock in the line for headroom |
| 3 | Stalls that pacing does not cure are passed over, and a comparison in a compaction reads no key. Also others' work on [starved hosts](starved-hosts.md) and on the verdict's write |

### Getting aged data in

| way | verdict |
| --- | --- |
| Through the clients, as the drill did | Over an hour for 8 GB, or 180 core-hours before any fault |
| Load it, and shuffle each file's pages | Five minutes to load, and room for two files |
| Import a generated snapshot | The data passes three disks in turn |
| **Write each stopped member's file** | Two minutes for 340 GB. Every member gets the same rows, in pages of its own order |

It leaves out the long log that an old member keeps, and the store has no backup of the data. In the rehearsal the file was not marked as compacted, so a lone voter took it to lie in order, and copied it at 12 MB/s. That was the model's fault, but it shows what that guess costs where it is wrong.

## (a) The time, and the least possible

| seconds, p50 / last | run 1 | run 2 | run 3 | least possible |
| --- | --- | --- | --- | --- |
| First write after the power returned | 2.4 / 6.6 | 2.2 / 7.9 | 2.2 / 2.7 | Under 1, to read the indexes |
| First outage after the zone's loss | 0.35 / 0.42 | 0.27 / 0.43 | 0.24 / 1.1 | 0.17 |
| With later waits | 0.36 / 1.2 | 0.28 / 0.48 | 0.29 / 5.1 | 0.17 |
| Full size, of the 22 large clusters | 127 / 251 | 126 / 562 | 113 / 246 | 93 |

The least for full size is one reading of the largest file, of 11.6 GB. All the copies together need 72 s of the 30 disks: 194 GB written, and 76 read.

## (b) Phases of run 3

| after the fault | half | 90% | last |
| --- | --- | --- | --- |
| Verdict, ms | 175 | 175 | 175 |
| Will in effect, ms | 190 | 190 | 190 |
| Sealed, ms | 200 | 219 | 283 |
| Serving, ms | 232 | 259 | 352 |
| First write, ms | 241 | 307 | 1,148 |
| Two voters, s | 2.7 | 74 | 164 |
| A copy of 2 GB has waited for its turn, s | 30 | 88 | 175 |
| Full size, s | 113 | 220 | 246 |

Those clusters' writes took 11 ms at p50 and 42 at p99 before the fault, and 14 and 121 in the repair.

## (c) What the machines did in the repair's first 200 s

| the median of 30, % of 4 cores | computing | kernel and sending | on disk | withheld | idle | all together read, GB | wrote |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Run 1 | 10 | 17 | 8 | 4 | 59 | 323 | 208 |
| Run 2 | 9 | 19 | 4 | 12 | 54 | 204 | 198 |
| Run 3 | 9 | 18 | 5 | 7 | 59 | 244 | 205 |

So they mostly waited: for a turn, for the other end of a copy, or for their own pacing.

## (d) Why the last were last

**After the power cut, the same two clusters were 4 to 5 s late in runs 1 and 2.** The seed had both in the middle of a compaction. A member that starts then is compared by the rows that the compaction will leave, and found those by walking every key. A new member of 8 GB spent 12 s of a core on what looks like the same walk. The index already lists the rows and their deaths, so it now reads those. In run 3 the two were no later than the others.

**In run 1, scrubs took the copies' disks.** Every member scrubs after a start and after a recovery. Standing work gave way only once a tenant's sync had stalled, and two readers can fill a disk without that. In the modelled disk, a copy beside a scrub rose from 72 to 100 MB/s once the scrub fell to its least share. The drill also spoiled that run's last 40 s: shards that had ended read their data back, and took all 3,000 requests of most disks. A shard now waits for the others, which first worked in run 3.

**Run 2 was twice as slow, and not quicker as I had expected.** Its hosts were more starved. A starved CPU stalls syncs too, and each stall lowered the disk's limit again. The limit was meant to stay above half of the disk's best second, but that faded along with it. So copies sat at their least share, of 32 MB/s, for minutes. The first fix probably made that worse, since a scrub no longer raised the best second. The model shows the same 32 MB/s with one hiccup a second.

| option | verdict |
| --- | --- |
| Pass over stalls while CPU is withheld | A starved host would never find a real cap, and a noisy disk would still do harm |
| Raise the least share | It would jam a slower disk for good |
| Keep the best second from fading | Half of the disk is still lost, and a cap that falls is never found |
| **Notice that three lower limits in a row have cured nothing** | Chosen. A real cap shows the same rate in every jam. The model gives 89 to 96 MB/s |

**Run 3 got that speed back, and its worst cluster paid for it.** The fix then took the disk's best second for its capacity. These disks cap reads and writes apart, so that was about 240 MB/s. One machine ran into its cap on reads, its syncs took up to 0.5 s for six seconds, and a cluster of two voters there waited 4.7 s. I infer that its budget was passing over stalls just then, but no log says so. The capacity is now the larger of 125 MB/s and half of the best second. **That last change has run only in the model.** The second worst cluster, at 3.4 s, and the last to be whole, was copied at 14 MB/s, most likely from the VM that lost 63% of its CPU.

## What stands in the way

1. **Large copies share both of their disks.** Seats count what a machine will receive, and not what it must send. The sources of 11.6 GB each also received two copies.
2. **A copy keeps a slow source.** Nothing moves it to another voter.
3. **Two lone voters chose one machine in run 3,** and the smaller waited 124 s behind the larger. We did not trace why the seats allowed it.
4. **Machines that count as slow get no large member.** That was 8 of 30 in run 1, so others received four copies in a row. Three received none in run 3.
5. **A cluster of two voters waits for either one's disk,** for as long as its copies take.
