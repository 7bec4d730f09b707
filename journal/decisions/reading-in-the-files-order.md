# Reading a database in its file's order

**Problem.** Every figure for large databases had come from files that were freshly loaded, and mostly in the page cache. Compactions free pages all over a file, and new rows go to those pages. After one update for each key, two leaves that are neighbours in the tree are almost never neighbours on the disk. A copy, a scrub and a snapshot's proof all walked the tree, so they read 4 KB at a time, and a disk of 3,000 requests a second held them to 14 MB/s.

**Options.**

| option | why not, or result |
| --- | --- |
| Defragment more often | Only 2% of the aged file is free, and a defragmentation is itself such a walk |
| Read the file into the cache first, and then walk it | Takes twice the time, and as much free memory as the file |
| Sort the reads within a window of the tree | 64 MB of leaves lie evenly over the whole file, so hardly any two can share a read |
| **Read the branches, and then the leaves by page** | The digest is a sum, so the order of rows does not matter to it |

A scan keeps the branches, which are about a hundredth of the file, so it makes the same checks of the keys' order as a walk. The test that damages 3,000 random pages passed on it unchanged.

**Measured** on a file of 1.72 GB with 977,000 values of 1 KB, aged offline, on a disk capped at 125 MB/s and 3,000 requests a second. The file was evicted first, and the process had 350 MB for new pages. It is the source's half alone. The host was busy, and the two versions ran in turn.

| | release 0.1 | reads | in the file's order | reads |
| --- | --- | --- | --- | --- |
| A copy, MB/s | 14, 14, 14 | 369,000 to 378,000 | 112, 115, 115, 114 | 7,800 to 8,900 |
| A scrub with no pacing, MB/s | 14 | 369,000 | 113, 115, 116, 109 | the same |
| A snapshot, MB/s | 13 | 365,000 | 62, and then 77, 75, 85 | 7,200 to 8,200 |

The limit is 125 MB/s. The branches cost a request each, which is the missing tenth.

**Past the page cache.** A scrub that reads from the cache proves nothing about the disk, least of all just after a copy has been written. So scrubs use `O_DIRECT`. So do copies in this order, for another reason, which is arithmetic and was not measured. With a random fifth of the pages cached, the kernel would read only the gaps, of 20 KB on average, and the limit on requests would halve the speed.

**What it costs.** The new member's file stays as scattered as its source's, where a copy in the tree's order packs it. So a source still uses the tree's order if nine tenths of its file are in memory, or if it has never been compacted. A tenth is where the two orders take equally long. Release 0.1 can't read the new order, so it waits for the fleet's version.

**The receiver's index.** etcd's index needs each key's rows in order. Holding all rows back until the end would have put the whole index after the transfer again. But a finished compaction leaves each key at most one earlier row, so those could be indexed as they came, and only the later ones waited. That code is in commit 95a42863. It went within the hour, since the key store takes rows in any order.

**What was wrong at first.** A snapshot is a plain stream of the file, with a proof beside it. I expected the two to share their pages once both went in the file's order. The stream ran ahead while the proof read the branches, and the whole file was read twice, at 62 MB/s. Making the stream wait for the proof gave 75 to 85. It still reads the file 1.5 times, and I did not find out why.

**Left.** A defragmentation still reads in the tree's order, under the writers' lock. Its member has sent its clients away by then.
