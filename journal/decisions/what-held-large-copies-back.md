# What held large copies back

**The problem.** In [three runs with aged databases](aged-databases-on-many-hosts.md), a lost zone's repair took 246 to 562 s against an aim of 121. Copies ran at 70 to 77 MB/s on disks of 125, and a member reached 546 MB against an aim of 100. This entry finds the causes in the code and in models. **No fleet of that size has run since,** so the gains in time are those of the models.

## The budget added reads to writes

Those disks cap each direction apart. The budget had one gauge for their sum, so a jam taught it 125 MB/s in all, and a machine that both sent and received a copy gave each half of that. The model of the disk had no reads, so it could not show this. With a lane for each direction it gives about the speeds of the real runs.

| option | verdict |
| --- | --- |
| Always count the directions apart | A disk with one cap would hold a lone copy to half of it for a minute after the other had ended |
| Find out once which kind the disk is | A jam at 62 MB/s each way looks the same on both kinds |
| **One gauge for each direction alone and one for the sum, and obey both** | Chosen. A jam goes to the first if the busier direction could explain it |

In the model a machine receives copies for four minutes beside a scrub, and sends one in every other half minute. A hiccup stops the disk for 50 ms, as a starved host does. The cells have the median of ten seeds in MB/s, and the worst in brackets.

| the disk, and its hiccups a second | received before | now | sent before | now |
| --- | --- | --- | --- | --- |
| A cap each way, 0 | 75 | 107 | 92 | 105 |
| The same, 0.3 | 60 (45) | 92 (84) | 56 (44) | 88 (79) |
| The same, 1 | 60 (58) | 94 (88) | 61 (59) | 96 (93) |
| The same, 3 | 58 (58) | 67 (65) | 58 (58) | 78 (69) |
| One cap, 0 | 64 | 65 | 61 | 60 |
| The same, 0.3 | 59 (44) | 59 (51) | 55 (43) | 55 (50) |

A disk with one cap pays with one more jam when the second direction begins. The quiet tenants' syncs that took over 25 ms rose there from 0.31 to 0.47%, and fell from 0.40 to 0.24% on the other kind.

A source also paid only for its bytes. A copy begins with 27,000 scattered reads of branches at 8 GB, which ran into the cap on requests whatever the budget said. It now pays for each request, as a scrub does. We did not measure that apart.

## Turns and seats

A throwaway flow model had that fleet's 30 machines and 56 copies, with the members' rules for turns. It gave 270 s for the old code, which is within the real runs' range. The cells are the seconds to full size, as the median and the worst of 30 seeds.

| change, each alone | seconds | verdict |
| --- | --- | --- |
| None | 270 (368) | |
| Full speed both ways | 170 (253) | Built |
| A second joiner may ask for the first's copy at any time, and not only within a minute | 247 (368) | Built, since it removes a timer. It gains nothing once copies are quick |
| The largest copy that waits goes first | 246 (349) | Not built, for the same reason |
| A copy of 8 GB makes smaller routine ones rest | 266 (482) | Worse |
| All of a lone voter's joiners ask at once | 282 (380) | Not built |
| A seat counts the bytes that its machine must send | 236 (349) | With copies of even sizes it raised the busiest machine's bytes by half |

We expected the order of turns to matter most, and it hardly did. With full speed both ways, a seat that only *prefers* a machine with nothing to send, among those that are on time, gave 142 (225) against 170 (253) in 60 seeds. That was built. Such a machine is free to pass its copy on.

In the third real run, a lone voter's copy waited 124 s behind a larger one. Its urgent copy always went to the first of its joiners. It now goes to the one whose machine has least to receive. The model's seats are too good to show this case.

**What stands in the way.** The model's 142 s is the largest copy's 110 s, its start, and one lone voter's copy of 28 s that goes ahead of it. So 121 s can't be met while lone voters come first, and they should.

## Memory

The 546 MB can be counted from the code, for 7.8 million rows in 2.7 million leaves.

| what a joiner kept | MB, computed | now |
| --- | --- | --- |
| Each branch as it came, for a second joiner, doubled by the collector | 220 | In a file beside the copy |
| Each row's place and checksum, to sort them | 125 | Sorted in batches, in a scratch file |
| Each branch again, to check the order of its leaves' keys | 89 | Only the columns in which its keys differ: 8 |
| A list of the leaves | 43 | 22 |
| The table of checksums | 40 | The same, but made after the two above have gone |
| Buffers and the index's batch | 30 or more | Outside the heap, and half the batch |

Mapping a scratch file in place of those lists would have lowered the figure with no change of code. But the pages would still be needed, at random, on a machine that is short of them.

`BenchmarkAgedMember -keys 1000000 -steps copy,scrub` ran once for each build, on a busy host:

| the most memory of its own, MB | before | with the first five rows | with all |
| --- | --- | --- | --- |
| The joiner | 127 | 80 | 53 |
| The source | 58 | 33 | 41 |
| A scrub | 51 | 35 | |

A file of 8 GB was not run. By the same count its joiner needs about 100 MB and its source about 125, so **the source probably still misses the aim.** The scrub's list of hashes is now a Bloom filter of half the size, which one wrong entry passes once in 1,000 scrubs.

A source also kept every new write in memory while it sent, as etcd does, since its log's files could be purged. The files now hold them, unless the volume is short of room.

## Smaller steps do not help a compaction

A put's p99 in a compaction had been 110 ms on an overloaded host, and we suspected the size of each step. `scripts/aged-member -keys 500000 -steps compact` deleted 27,000 rows once for each size, at a load average of about 20 on eight cores.

| places in a step | the lock is held for: p50 and p99, ms | in all, s | write requests | a put's p99, ms |
| --- | --- | --- | --- | --- |
| **24, as it was** | 3.0, 15.5 | 4.5 | 50,500 | 12 |
| 12 | 2.3, 21.8 | 7.4 | 62,500 | 32 |
| 6 | 1.7, 11.8 | 10.9 | 84,200 | 13 |

Most of a step's time is its two syncs, so smaller steps only hold the lock for longer in all. Every size met the aim of 50 ms. We infer that the 110 ms was the host's, though this file is a quarter of that one's size.

## What still scans

An override's source read its database twice, since the saved index had the doubtful rows under their old revisions. The index now ends before them. The first reading stays, because an override must not choose a damaged copy.

A voter that is sent Raft's own snapshot still reads the file again. To send it as a joiner's copy, the leader must know that the fleet's version allows that, and a running member is not told of a raise. To index the plain stream, the receiver must know which pages are free, and the branches that say so may come last. Neither was built. A voter needs such a snapshot only once it has missed an eighth of its database's size in log.
