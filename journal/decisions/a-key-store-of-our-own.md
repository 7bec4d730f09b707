# A key store of our own

**The problem.** etcd's store keeps an index of every key in memory, and reads every row to build it. With 2 GB of values a cold start read 3.3 GB and took 40 s, and the member then held 890 MB. The customer has 17 such members on a disk of 125 MB/s, so a machine's reboot took 11 minutes, and its members needed more memory than it has. Three calls also did unbounded work: a compaction read every row, a listing of keys read every value to find its lease, and a watch from far back read all the remaining history under the store's lock for each 1,000 revisions.

**The limit.** A start must learn which rows the database has, and that they are the right ones. A place and a checksum take 5 bytes a row, so that is 10 MB at 2 GB and 40 MB at 8 GB, or 0.1 and 0.3 s of the disk, besides the log.

etcd's index has private types, so it can't be replaced alone, and we don't fork etcd. `mvcc.WatchableKV` is public, so we implement that. [The manual](../../docs/internals/keystore.md) describes the result.

## Where the index lives

Each option held 2 million keys of 28 bytes, and then took 221,000 updates of random keys, with a checkpoint after every 2,048. Files were in the page cache. The figures are the worse of three runs (two for Pebble), on three cores of a host with a load average near 80, so the counts are surer than the times.

| option | heap, MB | files, MB | bytes written for an update | write calls for a checkpoint | update with its lookup, µs | lookup, µs | count of all keys, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A B-tree in memory, like etcd's | 174 | | | | 8 | 6 | 33 |
| A second bbolt file | 1 | 127 | 5,360 | 2,675 | 81 | 9 | 76 |
| Pebble 1.1.5 with no log, and otherwise its defaults | 9 | 43 | 2,751 | 1,378 | 83 | 17 | 509 |
| **Sorted runs of our own** | 2 | 46 | 430 | 4 | 40 | 14 | 301 |

- A tree in memory could be saved and loaded, but it misses the target for memory at 2 GB, and takes 8 s to build from keys in no order.
- bbolt rewrites one scattered page for each update, which is a second of the disk's requests for each checkpoint. Its pages have no checksums.
- Pebble was a fair choice, and tuning would lower its writes. But the ordered map is the smaller part of the job. The list of checksums, the list of rows that a compaction deletes, and the tie to the database would all have to be built on top, and each member would get a block cache and background threads.
- One sorted file under a tree of changed keys, as in the first trial, must be rewritten whole after each compaction: 40 MB every five minutes at 2 GB, and four times that at 8 GB (computed).

The runs' files also hold the rows' checksums, which the other options' do not. They are read with `pread` and not mapped. A member often runs Go code on one thread, which a page fault would hold, and a failed read of a mapping ends the process. That costs a system call for each run that a lookup asks, and is why a lookup is slower than bbolt's.

## Tying the files to the database

The digest already has the count and the sum of the rows' checksums. So a start adds up the checksums in the runs and those of later rows, and compares. Nothing names an inode, a member or a log position, so the files fit any copy with the same rows, and a database that release 0.1 has compacted meanwhile simply fails to fit.

The hard case is a power cut in a compaction. If a key's deletion came after the checkpoint and has been swept, nothing in the database says that the key's older row is gone.

| option | |
| --- | --- |
| Scan after such a cut | Compactions run for about a tenth of the time, so a site's power cut would make a tenth of its members scan |
| Keep a journal of each step | A sync for each step, and a second file to keep in order with the database |
| Store the sweep's position in the digest | It changes a format that 0.1 must read |
| **Make a checkpoint before each sweep, and delete in the database's order** | Chosen. The digest's count of rows then says how far the sweep had come. It costs one small file for each compaction |

Which rows die is worked out at the checkpoint, and not at each write. A start would otherwise look up every recent row's predecessor in a cold index.

## What stayed as it was

- **The rows' checksums are still in memory,** at 16 bytes a row, since comparisons and every read use them. They are now most of a member's own memory, and the only part that grows with its keys.
- **A joiner builds its index from its copy's rows.** Sending the files would save about 2 µs of CPU a row, but needs a new format between members, and more bytes from a disk that is the limit. The last merge runs while the copy is synced.
- **The source of a cold recovery still reads every row.** A rewritten directory has no index. Rule 7 relies on that start to prove the database, and nothing yet lets a cluster go on from another base if its source turns out to be damaged after it has opened.
- **The ledger and `etcddb` use etcd's store.** Keeping etcd's from reading the keys takes a change of a global variable, so it needs a process with one server.

## What a start costs

One lone voter had 1.95 million values of 1 KB, in an aged file of 3.2 GB. Its disk was capped at 125 MB/s and 3,000 operations a second, and its memory was not limited. It shared three cores of a host whose load average was 60 to 200. Before each start it was killed after some thousands of writes, and its files were evicted from the page cache. Release 0.1 started once, and this release ten times, on two such files.

| | release 0.1 | now | target |
| --- | --- | --- | --- |
| A cold start serves after, s | 40 | 0.5 to 2.9 | 3 |
| It reads, MB | 3,290 | 18 to 57 | 100 |
| A start with no index serves after, s | | 34 and 49 | |
| The member's own memory with an index, MB | 890 | 64 to 121 | 100, missed |
| Its idle CPU beyond that of an empty member, in one run of two minutes | | 0.6 millicores | 3 |
| Reads for each row that a cold compaction deletes, of 27,000 rows | | 1.9 | 2 |
| The same, of 2,250 rows | | 2.6 and 2.7 | 2, missed |
| A put's p99 during the larger compaction, ms | | 112 and 202 | 50, missed |
| The same during the smaller, ms | | 26 and 60 | 50, missed once |

A database of 8 GB was not run. One with as many keys, 7.8 million, and values of 64 bytes served after 0.8 to 0.9 s in three cold starts. It read up to 48 MB, and had up to 196 MB of its own memory.

Three members with 1 GB that lost power together served after 1.8 s, and each disk read 5 MB. A watch over 800,000 rows caught up in 0.9 s, and the slowest write meanwhile took 60 ms.

Why the misses:

- **Memory.** The rows' checksums take 31 MB, and the collector may double the heap. The readings over 100 MB came just after a start that replayed its log, or after a burst of writes. The idle member had 87 MB.
- **Reads of a small compaction.** The counts include the puts that ran meanwhile, and the branch pages, which were cold too. We did not count those apart.
- **The puts' p99.** Each step of the sweep also writes the list of free pages, which takes 8 ms of this disk. The host was far too busy to tell how much that explains.

Inside the store, with 300,000 keys in memory and no sync, the worse of three runs of `BenchmarkCalls` took:

| | etcd's | ours |
| --- | --- | --- |
| A get, µs | 22 | 17 |
| A put, µs | 29 | 30 |
| A listing of 500 values, ms | 3.9 | 2.5 |
| A count of all keys, ms | 167 | 47 |
| A count of a database of 1,000 keys, µs | 36 | 73 |

## bbolt's free pages

With the index solved, bbolt itself read the whole file to find its free pages. It can save their list with each commit instead, and a large database now does. That is the design's main cost. The aged file above has a list of about 1 MB, and every commit writes it whole: a sweep of 27,000 rows wrote 1,226 MB, of which its own pages are under 200. A list of over 2 MB is not saved.

A file with no list, such as one that 0.1 ran on, is scanned in order, and that scan commits the list before bbolt opens the file. bbolt's own walk would take a request for each page when the cache is short.

The list has no checksum, and bbolt would overwrite a page that it names wrongly. So a start checks its form, a scrub of a stopped volume checks it against the pages in use, and a snapshot leaves it out. A wrong entry that passes destroys rows of that one copy, which its checksums then show, as they do any rot.

The better design opens the file with no free pages, and finds them during the next scrub. It needs a reach into bbolt's private list, and was not built.

## Wrong guesses

- We gave scratch files no name, so that none could be left behind. But an agent kills a member that writes to a deleted file, since that is how it notices a lost volume. Every cluster with some tens of thousands of keys was then killed at each start. All of our tests passed, because no fleet test had that many keys, and the member's own tests have no agent. An independent check found it. The file now keeps its name until it is reopened for reading, and a fleet test has 30,000 keys.
- We meant to let a read outlive the sweep of its rows, since bbolt's snapshot keeps them. But their checksums go with them, so those rows would have been served unchecked. A sweep now waits for earlier reads.
- We took a range with a limit for a way to read the history in pages. etcd's backend fills the limit from the rows that it has yet to commit, and skips earlier ones. The index now says where each page ends.
- One sweep serves all the compactions that are waiting, where etcd does them in turn. The comparison of copies relied on that order, and would have summed rows while they went. It now holds later sweeps off.

## Tests

`TestRandomCallsGetEtcdsAnswers` compares the store with etcd's, and `TestAPowerCutAtAnyWriteLeavesAnIndexThatFits` starts it from the files as they were before every commit. The latter models the index's directory between two commits, and does not tear bbolt's own pages. `TestPlantedBugsAreCaught` plants 21 bugs, one at a time. At first four went unnoticed, and a fifth was caught only by luck. Two of them were in merges that leave the oldest run out, which the small random databases hardly ever made.

The member's short tests also passed with every index saved and a checkpoint every five rows. So did kube-apiserver through a zone's loss and Patroni through a recovery, with the default settings.

## What came next

This entry describes the store as it first landed. [A recovery that reads no row](a-recovery-that-reads-no-row.md) and [what a large member still paid for](what-a-large-member-still-paid-for.md) took away the scans of recoveries, the saved list of free pages, and the checksums on the heap. The design that saves that list with each commit is in commit 2606dc8d.
