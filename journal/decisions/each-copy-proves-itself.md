# Each copy proves itself

## The problem

bbolt's pages have no checksum. We changed one byte of a value in a stopped follower. After its restart it served the
value, and acknowledged a transaction that then did not exist on the others. If the tenant compacted meanwhile, the
members' revisions no longer lined up and the comparison never ran. If it led, it was copied to each replacement. Voting among copies
had grown to 49 files and still lost to two copies damaged alike. A copy has to be able to say by itself that it is wrong.

The budget was 10% of throughput and 15% of a boot.

## Where the checksums live

A prototype measured three forms, as extra time on one thread in etcd's key store, for 1 KB / 100 B values.

| | put | get | list | file | |
| --- | --- | --- | --- | --- | --- |
| **One digest row, and checksums in memory** | 6 / 7% | 12 / 11% | 14 / 12% | one row | Stock etcd hashes it alike |
| A field at the end of each row | 15 / 8% | 4 / 2% | 9 / 5% | 0 / 5% | Stock etcd hashes it differently, and sends the field to clients |
| A second bucket | 25 / 35% | 27 / 28% | 50 / 55% | 3 / 25% | |

The last two still need a digest to notice a lost row, and a write for each old row at the upgrade. A side file can't commit with bbolt.

## What we built differently from the prototype

| the prototype | its trouble | now |
| --- | --- | --- |
| Wrapped the backend for keys and leases, and summed the small buckets anew at each commit | Users and roles were read unchecked between commits. With 1,000 users a revocation cost 44% more | Every part of etcd gets the wrapper, after an install too. All buckets are summed as they change |
| Scanned before the boot | 7 to 18% longer | The small buckets first, and the keys beside etcd's own pass, which does not write to them |
| Marked an interrupted compaction finished before each boot, since etcd resumes one before any hook | A second opening of the file, also for each received snapshot, and the space was not freed | The file never shows one unfinished. The digest has the truth, and we resume it ourselves |
| The receiver checked a snapshot | The sender tried 54 times in 3 s, and a tenant's snapshot was unchecked | The sender proves it while sending, compares each page sent with the page proved, and holds back the last |
| Compared a range of revisions before each compaction | A copy that took another branch has other revisions, and one that was down misses the moment | A sum of all key rows ever written, compared at one index of the log. It can be late and still miss nothing |

**Telling a stale digest from a flipped index.** Stock etcd, or an older release, leaves the digest behind, and a flipped bit in the
consistent index looks just the same. We considered the manifest, which stock etcd does not touch, and the start counter, which a
crash at the wrong moment breaks. What we needed was something that any other etcd destroys by running. Every etcd deletes `tmp*` in its snapshot
directory at boot, so that is the marker's name. Our own boot deletes it too. A crash during that boot and a flip of
exactly the index or the digest's name would be adopted; we accept that.

**The member accuses and the agent judges.** A read that fails its check ends the process, but only a full read by the agent makes the volume `damaged`.
A flip in the table in memory, or a bug in the checks of a reader, then costs a restart and not a volume.

**The way out.** The digest can't name the bad row, so one bit condemns a copy. If it is the last copy and there is no backup, an
override with `--accept-damage` sums it afresh, and its certificate says so.

## What it costs

On a 32-core machine with a load of 30 to 70, so each figure is from pairs that ran at the same time or in turns.

| | without | with | method |
| --- | --- | --- | --- |
| Puts, three members, 64 clients, 1 KB | | 0.4% fewer, 0.3% more CPU each | `BenchmarkGate` at the commit before and after, median of 8 pairs. Single pairs: 4% fewer to 6% more |
| Gets | | 2.4% fewer, 1% more CPU each | The same. Single pairs: 22% fewer to 4% more |
| Boot to first write, 1 GB, warm / cold | 9.11 / 6.79 s | 9.14 / 6.98 s | `member`'s `BenchmarkBoot`, mean of 7 |
| CPU of the scan, 800,000 rows of 1 KB | 4.6 s for etcd's open and index | 0.43 s | `sums`' `BenchmarkBoot` |
| The same, 3,000,000 of 100 B | 10.6 s | 0.49 s | |

With no gRPC or Raft (`BenchmarkOverhead`, 1 KB / 100 B), a get first cost 13 / 17% more and a list 24 / 18%. Giving the read of one row a path with no
allocation or iterator brought that to 13 / 2% and 7 / 0%. Those figures move by several points between runs. A large list over gRPC was not measured.

## What was found

- Of 3,000 flipped bits and misplaced pages, about 2,590 are found and the rest change no row.
- An earlier root page passes a scan: it is a whole, earlier commit. Our first test called that a miss. For a stopped member it is the
  same as an earlier crash, and the log makes it good. A running member knows its index, and sends no such snapshot.
- No false alarm in 60 kills and 15 installs, under compactions, leases, roles, watches and defragmentation.
- A copy that is adopted takes up the leader's running sum. At first that lived in memory until the next write, so a restart
  took it up again and forgave a difference. It is now committed at once.

## A failed sync

After `fdatasync` fails, Linux keeps the pages, calls them clean, and reports the failure once. A member restarted on that cache, and the
hole showed only after a reboot.

Our first fix dropped the pages, so that the check would read the disk. On ext4 the disk then returned an I/O error for the blocks that it had
failed to write. Two of three volumes were unreadable, and a cluster that had lost nothing was blocked. So a start now writes the newest segment and the
database's two meta pages over themselves, and syncs. That is at most 4 MB, needs no knowledge that a sync ever failed, and leaves the disk
holding what etcd is about to read.

## What it can't see

A bug in applying an entry is found only by comparison, some seconds later, and a snapshot can overwrite the right copy before then. A scan
reads through the page cache, so rot beneath a cached page shows when the page is next read from the disk. The ledger's own database has no checksums.
