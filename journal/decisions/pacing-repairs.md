# A copy must not own the disk

**Problem.** In the attempt at `storm-real`, clusters that had recovered stalled for up to 2 s, again and again, while their repairs ran on disks capped at
125 MB/s. The first guess was that admission lets too many copies through, and should count bytes.

It takes only one. etcd writes a received snapshot into the page cache and then syncs it, so the whole database is queued at once, and every other sync on
that disk waits behind it: 8 s for each GB. The agent's spooled backups and downloads did the same through the kernel's write-back, and so did the simulation's
copies of moved volumes. No limit on the number of copies helps with that.

`scripts/capped-disk` shows it on one machine. It puts `scenarios/capped-repair.yaml` on one disk that writes 125 MB/s. Two clusters of 256 MB lose two volumes each, and
four small ones lose one. Three runs each, on a 32-core EPYC VM that ran only these and a benchmark on other cores.

| | the recovered clusters' time to writable, s | the small clusters' longest wait, s | their write p99 before, ms | and in the repair | full size, s |
| --- | --- | --- | --- | --- | --- |
| As it was (ee5b8ee) | 16.6, 18.0, 17.1 | 6.7, 5.8, 6.8 | 11, 8, 8 | time-outs | 18.2, 18.3, 18.8 |
| Two pieces of 256 KB on their way at most | 1.1, 1.0, 1.0 | 1.0, the election | 30, 7, 8 | 93, 93, 111 | 17.1, 16.5, 16.5 |
| And a gap that starts at 1 ms and grows by a third when a piece is slow | 1.0, 1.0, 1.0 | 1.0 | 12, 8, 7 | 51, 49, 47 | 20.4, 20.7, 20.8 |
| **It starts at 2.5 ms and grows by half** (3fae543, alone on the VM) | 1.0, 1.0, 1.0 | 1.0 | 7, 6, 6 | 19, 33, 23 | 16.7, 17.0, 16.7 |

Bounding the queue removes the outages, and is quicker too, since the copy and the writing overlap. It is not enough for a capped disk. That is instant until its allowance
for a tenth of a second is spent, and then everyone waits for the next. So a copy has to stay under a cap that it isn't told. It lengthens the gap between pieces
whenever one takes 10 ms, and shortens it by a tenth in about a second. Small steps met the cap six times before they were below it. The last row also has other changes of that hour, and no neighbours.

| not tried | why |
| --- | --- |
| A fixed rate | Too slow for a local SSD, and too quick for two copies on one capped disk |
| Resting for a share of each wait | A cap saves up its allowance during the rest, so it is met just as often |
| A budget of bytes in admission | Operators don't know a disk's speed either, and the final sync would be as long |

**The target, a p99 that at most doubles, is missed here:** it is three to six times that of a disk in memory. A copy learns of the cap only by meeting it, each meeting holds everyone for up to 0.1 s, and a p99 allows
one of those in 10 s. Staying further below would miss the other target: the copies alone need 11.2 s of this disk, and full size already takes 1.5 times that, with
the boots. A weight for each process in the kernel's I/O scheduler would meet both, where the platform has one and the cap is not beneath it.

[Later](filling-joiners.md#other-clusters-writes) a copy came to stay below the cap for 30 s after each meeting.

Reads are not paced: a boot keeps 4 MB in flight. Nor is a rewrite's copy of a database, or a defragmentation. `storm-real` itself was not run again.

A copy's own search for the cap has since given way to [one budget for the machine](one-budget-for-a-disk.md).
