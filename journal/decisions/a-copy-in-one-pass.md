# A copy in one pass

**The problem.** In [`storm-real`](the-real-sizes.md) copies ran at 50 MB/s on disks of 125. A lone voter with 8 GB of values had one database for 192 to 377 s, and its cluster was whole after 654 s.

**The limit.** Those values make a file of 10.8 GB, which the joiner's disk needs 86 s for. That is a row every 11 µs, so no thread may take longer over one. A lone voter that sends its two copies in turn needs 172 s.

The [earlier design](filling-joiners.md) read the file three times at the source: to send it, to prove it, and to list its keys. The proof ran ahead at the disk's full speed. The joiner then read the file for its own proof, to map it, for bbolt's free pages and to check the index.

| option | |
| --- | --- |
| Keep the design, and add buffers between its steps | The install stays: 35 s from memory, and minutes if the page cache can't hold the file |
| Send the file in order with no proof, and do the rest afterwards | The source is cheap, but the index is built after the transfer again |
| Send rows, and have bbolt build the file | Fuller pages would mean fewer bytes. Not built: bbolt's writes can't be paced, and each row would cost a put |
| **Send the nodes in the order of the proof's walk** | Chosen. The joiner makes the same walk over the stream, so it proves and indexes each node as it arrives |

The joiner numbers the nodes afresh and writes them one after another. So its writes are in order however scattered the source is, free pages are never sent, and the file has an empty list of free pages that bbolt believes. Both ends still prove every row. We had turned this down before, as giving up the proof that the file is the source's. What matters is that the rows are, and a test has bbolt itself check the packed file.

## What each change gained

All on one 32-core machine with a load average of 70 to 120, so counts are surer than times. The first four rows are three copies of 689 MB each way, on a disk in memory that was capped at 125 MB/s.

| change | measure | before | after |
| --- | --- | --- | --- |
| One pass | Bytes that the source read | 2,091 MB | 701 MB |
| | The source's CPU, s | 2.2 to 2.8 | 1.2 to 1.8 |
| | The install, ms | 700 to 820 | 5 to 18 |
| | The joiner's own memory, MB | 203 to 240 | 171 to 182 |
| A pace of 93% of the cap, not 84% | MB/s over 2 GB, two runs | 105, 105 | 115, 116 |
| | The p99 of syncs beside it, ms | 7, 12 | 21, 12 |
| Rows reach the index sorted by key | µs a row, for 4 million random keys (`BenchmarkIndex`) | 13.1 | 6.0 |
| A joiner passes its copy on | The third database after the second, at 1.5 GB | A copy's time, 17 s | 6.7 s |

The pace falls back to 84% if the cap is met again. In the last row the third member was created 10 s after the second, so the gap does not grow with the size.

**A wrong guess.** We took the source for the only cause. Once it was cheap, a profile showed the joiner's one index thread waiting for memory, at a cost that grows with the keys. It would have held a large copy under 100 MB/s even here, and no test of a few hundred MB showed it.

## Two copies from one voter

| option | |
| --- | --- |
| The voter sends both at once | Free if its link is faster than a disk. Otherwise it halves the speed of the urgent copy |
| Both at once, while the first keeps its speed | The second then holds its machine's turn at a crawl, wherever links are the limit |
| **The first joiner passes the stream on** | Chosen. Each machine still sends one copy and receives one |

The second joiner may ask up to a minute late. The first has the leaves in its file, and keeps the branches in memory, which are a hundredth of the whole. If it has been installed meanwhile, a read transaction keeps those leaves from being overwritten.

## What is left

A walk of a scattered file that is not in memory is bound by the disk's operations, and not by its bytes. A branch's children are fetched side by side, but at 3,000 operations a second the worst case is 12 MB/s. The earlier design walked the tree too. We did not measure such a file.
