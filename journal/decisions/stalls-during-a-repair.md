# Stalls during a repair

**The problem.** In [`storm-real`](the-real-sizes.md), 56 of 60 clusters took writes within 0.85 s. The p99 was still 24.5 s, because most stalled again later. We had written that with one or two voters, every write waits for a disk that is copying.

**That guess was mostly wrong.** We laid each stall beside the operators' steps and the hosts' meters.

| stalls | what they coincided with |
| --- | --- |
| 18, of 0.26 to 3.8 s | A comparison of that cluster had begun within the last 0.3 s |
| About 15, of up to 3.3 s, in the first 20 s | A keeper on one of its machines, or of one of its mirrors, was taking another cluster's backlog |
| 3 of about 20 s, and a run of short ones | A backup's copy on the same disk |
| About 10, of 0.27 to 2.3 s | Only a copy that was arriving or being installed, some on VMs with a third of their CPU stolen |

## A comparison took the only core

A quiet member runs on one core, and its runtime seldom looks for a goroutine to interrupt. A comparison starts on every voter at once. It keeps that core for whole time slices, and through each page fault. Page faults show as no load, so a cold member is slow to get a second core.

Long work now sets cores aside before it begins. With a database of 689 MB, the slowest put during a comparison fell from 155, 184 and 208 ms to 44, 12 and 11. The last two of each were cold. Comparisons and backups also read the disk at 80 MiB/s at most, and at 8 MiB/s while their machine copies.

## A backlog for a new mirror

A lone voter's new mirrors reach back to the archive, so that its disk can be lost too. After a bulk load that was 340 MB in one save, which took a keeper to 1.4 GB of memory.

| option | |
| --- | --- |
| Send it in pieces | Spares the keeper's other mirrors, but the recovery still waits |
| Only the second mirror reaches back | New writes have one mirror meanwhile, and the backlog never gets two |
| A mirror grows backwards | A new kind of frame on disk, which an earlier release can't read |
| **Open on short mirrors, and give each a successor that reaches back** | Built in 7833a9a4, with the pieces too, and later removed. It needs no new format, and no new rule |

With it, a generation waited for at most 2 MiB of earlier entries. `zone-stalls.yaml` strikes 5 s after loading 256 MB, and that cluster was back in 0.27 s.

The price is a window. Every new write is on the voter and its mirrors from the start. But until a successor is in force, part of the backlog may be on the voter's disk alone, as it has been since the zone died. If that disk is lost then, the cluster is blocked, and the new writes can only be salvaged. The only way to close the window is to take no writes during it.

That price was too high. With the store down and a zone dead, an independent check destroyed the lone voter and the old mirror just after the opening, and two clusters lost about 880 acknowledged writes each. I had first written that into the limits, which fixes nothing. So the short mirrors are gone, and a generation waits for the whole backlog again. The pieces stay for a member that is serving. A recovery behind a large backlog is slow again, and sends it in one save.

In one run of the same fire afterwards, three of four clusters recovered by themselves with nothing missing. The fourth was still blocked after 40 s, for a reason that I have not found, and the check's override dropped 776 writes. By their count all of those still existed: 545 in the archive, and 231 on the surviving mirror.

## A backup's copy

The agent copied the database to its own disk, read that three times and deleted it. This let the member reuse its pages sooner. But at 40 MB/s, a database grows during its upload by only its write rate over that speed: 2.5% at 1 MB/s. So a database of 64 MiB or more now goes straight to the store, and its member proves it on the way. If it grows by half of what its quota has left, the member ends the stream, and the agent makes the local copy after all.

## A slow applier

etcd queues committed entries for its applier without bound, and the loading took one member to 9.7 GB.

| option | |
| --- | --- |
| Writers wait for the slowest member | One hung member of three would stop the cluster |
| The applier reads its backlog from its own log | That needs another loop in etcd, and fills the disk in place of the memory |
| **A member takes no entries while 64 MiB wait** | Chosen. Writers wait only for the leader and a majority |

We slowed one applier of three to 16 MB/s, and had 16 writers put 384 MB. No put failed.

| the slow member | entries that waited in it at the end, before and after | the load took, s | the slowest put, s |
| --- | --- | --- | --- |
| A follower that is not needed | 2,756 and 202 | 2.5 and 4.4 | 0.15 and 0.14 |
| A follower that is needed | 2,574 and 475 | 4.4 and 24 | 0.13 and 1.2 |
| The leader | 2,470 and 477 | 5.4 and 24 | 0.11 and 1.1 |

A follower that falls out of the leader's log needs a snapshot. While it sends one, a member still keeps all new entries in memory.
