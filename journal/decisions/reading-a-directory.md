# Reading a data directory with our own readers

**Problem.** An agent reads the directories of many tenants, some damaged and some in use, on the way to a
recovery. etcd's readers were not made for that:

- `wal.ReadAll` holds every payload, panics on a malformed entry, and takes a zeroed length word in mid-log for the end.
- bbolt takes a lock that a running member holds, and reads through a mapping, where a cut file is a fault.

## The log

`go test ./internal/node/etcddir -run '^$' -bench Log`, 4 KB entries in the page cache, on a shared 32-core VM:

| | 1 MB | 300 MB | allocated at 300 MB |
| --- | --- | --- | --- |
| `wal.ReadAll` | 3.7 ms | 650 to 690 ms | 936 MB |
| `Read`, which also checks the tail and the database | 1.4 to 1.8 ms | 84 to 91 ms | 0.4 MB |

`Read` checks each record in a 256 KB window and keeps only the first entry of each term. The floor follower is the
same code, resumed where it stopped; an idle poll takes 11 to 16 µs and allocates nothing.

### A tear or damage

After a power cut, the sectors of the last write may be missing in any order. That member is healthy. The same zeros
further back have eaten acknowledged writes.

| rule | fault |
| --- | --- |
| etcd's: zeros end the log | Drops the rest of the log silently |
| Any valid record after the zeros is damage | Accuses honest disks, and a power cut hits a majority at once |
| **Damage if what follows proves a later sync** | Zeros in the last write or two pass for a tear. Floors cover that |

etcd writes entries, then at most one hard state, then syncs. So an entry, a hard state and any further record prove
that the hole was once durable. A length word is aligned and can't be torn, so a record with a right checksum under a
wrong length is damage too. A test flips every bit of a small log in turn: each flip is refused, or leaves the same
entries. Only the table's last row was built.

## The database

A recovery needs four small buckets and the newest key. A child process around bbolt would contain its faults, but
not get past the lock. A reader of bbolt's pages by `pread` is 200 lines and does both. On a running member it checks
that the meta page has not moved: only the second commit after a state can reuse its pages. A budget of pages and a
bound on depth end any cycle. It does not see damage in the pages of older keys; a scrub does.

A database holds no cluster ID, and generations make it worse: every tenant has the same member IDs and terms. So a
rewrite adds the member's name to the log's metadata, in a field that etcd copies unread, and `Read` compares it with
the name in the database.

A minute of Go's fuzzer on each reader (44,000 logs and 131,000 databases, on a busy machine) found nothing.

## What we had wrong

- **A lock ends with its process.** The loss benchmark was refused twice as "in use", after `wait` had returned for
  every member. bbolt's lock lasts as long as its mapping, and the kernel can keep that a little longer: 25 ms, in one
  kill of 36. The log's lock is on a plain descriptor. So `Lock` refuses at once if the log is locked, and otherwise
  waits for the database.
- **A database that never applied anything is no data.** A member killed in its first 100 ms has such a one. With its
  log deleted we called it empty, which permits initialising it. It is now damaged.
- **Positions identify a history.** In a fleet they do. Stock members that are wiped and started again get the old
  cluster ID and the same terms, so `inspect` also compares the newest entries that two logs share.

## Read-ahead

`Prefetch` populates 16 MB mappings from eight threads. On a cold 2.3 GB directory it took 1.2 to 1.7 s, and `cat`
2.2 to 5.0 s (three runs each). Its effect on a whole boot was not measured here.
