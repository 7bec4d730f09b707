# What a large member still paid for

[The key store](a-key-store-of-our-own.md) let a member start without reading its rows. Four costs still grew with the database: the list of free pages, the kept log, the rows' checksums, and a defragmentation's reads. [The manual](../../docs/internals/keystore.md) describes the result, and [the figures](../../docs/reference/performance.md#large-databases) are with the others.

`scripts/aged-member` measures all of them. Ageing a database by its own writes takes minutes for each GB, so it writes the aged file directly: three rows to a page, the pages in random order, and 7% of them free. That is a model of ageing. The drills' files are aged by real writes.

## The free pages

bbolt finds its free pages by reading the whole file, unless each commit has saved their list. An aged file of 3.2 GB had a list of 1 MB, and a sweep of 27,000 rows wrote 1,226 MB, mostly for that. Above 2 MB we saved no list, so a database of 8 GB would have been scanned at each start.

| option | |
| --- | --- |
| Save a short list, and keep the other free pages in rows of the database | Exact, and cheap. But release 0.1 or stock etcd would use those pages while the rows still claimed them, and `bbolt check` would call the file broken |
| Keep them in a file beside the database | It needs a sync before bbolt is given any, and an old copy of that file would destroy rows |
| Work them out from the branches | A branch does not say how many pages a leaf has, and the branches alone are 27,000 scattered reads at 8 GB |
| Compare the tree with that of the last checkpoint | It needs a reader that stays open between checkpoints, and reads every page that a sweep has written since |
| **Start with none, and let the next scrub find them** | Chosen |

Nothing is stored, so nothing can be stale, and no list without a checksum is ever believed. The pages that are found are those that a proved commit does not use, less those that bbolt had listed as of that commit. A sweep of 36,000 rows now writes 375 MB, with the log of 11,000 puts. A put's p99 meanwhile was still 111 ms, against a target of 50, and 28 ms in a smaller sweep. The host's own disk was shared with other work, and a put's p99 during a scrub, which takes no lock, was 64 ms. So these runs can't say how much is the sweep's. Each step commits about 60 requests under the writers' lock, which is 20 ms of the disk (computed). The next thing to try, on a quiet machine, is steps of half that size.

The price is that a file may grow after a start although it has room. It grows only until the next compaction has freed some pages, and the member begins a scrub by itself once the waste is a fiftieth of the file. The digest has an estimate of the free bytes, so the size in use, and the decision to defragment, stay right meanwhile.

bbolt takes about 100 bytes of memory to list a free page (estimated from its four maps), so it gets the pages in portions, and only after a commit has had to grow the file. It also notes which transaction wrote each page, and forgets that only when the page is freed. That map would come to name the whole file, so it is emptied at 32,000 entries.

## The kept log

We had measured starts on members that were minutes old. One that has run for days keeps up to an eighth of its size in log files, so that others can catch up without a copy: 360 MB at 2 GB, and 1.4 GB at 8 GB. The agent checked all of that before each start, etcd searched all of it for its last mark of a snapshot, and a rewrite read it again. With 17 members of 5 GB, that is 14 GB, or nearly two minutes of the disk (computed). No note or target had named it.

All three now begin at the last mark, which is at most 32 MiB back. etcd opens the files for its search through a variable, which the member sets. It first checks that the shorter search finds a mark, since a crash can come between the mark's file and its record.

That first went wrong in one place. An agent that makes room on a full volume looked for the archive's end in the log that it had just read, which was now only the recent part, and so dropped files that the archive lacked. A test caught it.

Damage in an old file now shows only when somebody wants those entries, as it always did for a member that runs. They then count as purged.

## The checksums

They took 16 bytes a row on the heap, and the collector doubled that.

| option | bytes a row, with the collector's share | |
| --- | --- | --- |
| As before | 32 | 250 MB at 8 GB |
| Packed, on the heap | 10 | Still 80 MB at 8 GB |
| Packed, and a lower target for the collector | 5 | Two other mechanisms already change that target |
| Read from the index's files | 0 | Every check would make a system call, and might wait for the disk with the table locked |
| **Packed, outside the heap** | 5 to 6 | Chosen |

Each row is a step from the place before, mostly one byte, and its checksum. A chunk has 1 KB, and takes rows from its neighbour when an eighth of it is free. Memory that a large deletion frees is used again, but goes back to the system only at a restart.

A scan still keeps the branches, a list of the leaves and a word or two for each row. Those are now outside the heap too, and go back when it ends. They come to about 160 MB at 8 GB (computed), so such a member is over its 100 MB while it scrubs or receives a copy.

## A defragmentation

It read the rows in the tree's order, a thousand at a time, with the writers' lock held. On a cold, aged file that is one request for each page.

Copying the pages as they lie, as a joiner's copy does, would be one pass. But it leaves half-empty pages as they are, and the new file as scattered as the old. So the rows are dealt onto 128 piles in a scratch file, and each pile is sorted by itself. That reads and writes the rows twice, in large requests. The scratch file shrinks as the new one grows, so it needs no more room than before.

| one cold, scattered file, in one run each on an overloaded host | file, MB | read requests | s | a put's p99 meanwhile, ms |
| --- | --- | --- | --- | --- |
| Walked in the tree's order, with no lock | 1,480 | 332,000 | 177 | 1,115 |
| Sorted on the disk | 740 | 3,035 | 23 | 176 |

The scratch file was read back from the page cache there. A file that has never been compacted is taken to lie in order, and is still walked.

## One store everywhere

The ledger and the settler used etcd's store, so `sums` had to know etcd's compaction by the shape of the range that it read. Both now use ours. That removed the guess, four hooks, and a listener that learned of missing leases from etcd's log lines. The ledger still boots etcd's store first and closes it, since hiding the keys takes a global variable and tests run several replicas in one process.

## What remains

- A voter that is sent one of Raft's own snapshots reads the file again after it has arrived. So does the comparison of a retired volume, in the background.
- An override that renumbers doubtful writes leaves an index that does not fit, so its source scans once more.
- A member's first start under 0.2 scans. An upgrade now waits for that, but does not build the index beforehand.
- `etcdhooks/watchorder.go` could move into the store.
