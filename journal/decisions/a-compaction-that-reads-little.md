# A compaction that reads little, and one pace for a machine

**Problem.** etcd's compaction visits every row, with the writers' lock held, to decide which to delete and to hash them all. On a database that is not in memory, each page is then a disk read that every write waits for.

**What was built.** The table of checksums lists the rows' keys, so etcd was given those and no values. The deletions go in steps. Each step reads its pages with no lock held, takes the lock to delete and commit, and then rests for as long as it took. The key store now chooses the rows from its own index, and uses the same steps. The ledger, and the replay of a log offline, still go through etcd's loop.

**Measured** on etcd's store over the aged file of [the entry on copies](reading-in-the-files-order.md), evicted, on the same capped disk, with 700 MB for new pages. Puts went straight to the store, 50 a second, and each is timed from when it was due. So they include no log, sync or network. The host was busy, and the two versions ran in turn.

| | reads | writes | seconds | put p50, ms | put p99, ms |
| --- | --- | --- | --- | --- | --- |
| Release 0.1, 2,250 rows, three runs | 411,000 | 26,000 | 147 to 188 | 66 to 87 | 695, 586, 465 |
| Now, 2,250 rows, four runs | 6,200 to 6,500 | 6,500 | 8 to 11 | 1.5 to 2.3 | 61, 82, 22, 48 |
| Now, 27,000 rows, one run | 55,800 | 47,000 | 66 | 1.0 | 24 |

The targets were two reads for each row, and a p99 under 50 ms. A compaction of an hour's writes takes 2.07 reads a row. One of five minutes' takes 2.8, which I put down to each row's branch being cold too. The p99 of a short run is its fifth worst put, so one stall decides it. Tests were running on the same cores during the two that missed, but I did not trace those stalls.

**Two reads, and not one.** bbolt merges a leaf that is left with one row into its neighbour, and reads that neighbour during the commit, under the lock. So a step also reads the two rows before each that it deletes. That also shows the size of what will be written again, which bounds the file's growth.

**etcd's cached hash** would have been a hash of no values. It can't be put right without reading them, so it is not kept, and `HashKV` reads the rows, as etcd does after a restart.

**What went wrong.** The backend knows a compaction by the shape of its range, whose end is a bare revision. That guess had been harmless. But an override reads its doubtful writes by a range of the same shape, and now got no values, so it left them with their old revisions. Two tests of another package showed it, which I had not run. The caller was changed, and the guess is narrower now.

## One pace for a machine

Each compaction, scrub and backup kept below the disk's cap by itself, so by arithmetic two or three at once reach it. With 17 members that each compact for 10 s in every 300, that is common.

| option | why not, or result |
| --- | --- |
| One at a time, by a lock | A compaction would wait minutes behind a scrub, and all would wait for a paused member |
| Tokens from the agent | A call for each step, and a rule for when the agent is away |
| **Each counts the others, and slows down by their number** | A worker shows itself by a lock on one byte, for which nobody waits |

Three of the compactions above, of 2,250 rows each, then ran at once on one disk. There are two runs of each kind, in turn, on a host whose load average was over 200.

| | seconds | put p50, ms | put p99, ms |
| --- | --- | --- | --- |
| Each at its own pace | 19, and 10 | 8.2, and 2.8 | 105 to 140, and 47 to 62 |
| One pace | 23, and 13 | 4.4, and 1.1 | 86 to 136, and 76 to 153 |

**The median halved, and the p99 showed no gain.** The noise is larger than the effect that was looked for. The test was also too kind: this disk caps reads and writes apart, at 3,000 each, and three compactions made at most 2,000 of each a second. A cloud disk counts them together. It needs measuring again on a quiet host, with more members.

Boots, copies and defragmentations keep their own turns, and a compaction does not slow down for a copy. By arithmetic from the table above, hourly compactions take 16% of the requests of a disk with 17 members, and those every five minutes take 24%.

This counting of workers has since given way to [one budget for the machine](one-budget-for-a-disk.md).
