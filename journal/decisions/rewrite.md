# Rewriting a data directory

**Problem.** A new generation needs new IDs, new terms and one voter, with every entry kept. The change must be
atomic, and must not copy or even open a database of 8 GB. The IDs are in every segment of the log, under a running
checksum, so the log can't be patched in place.

## What is swapped

| option | verdict |
| --- | --- |
| Restore from a snapshot of the survivor | Copies the database, and every joiner needs a copy too |
| Exchange only `member/wal` | Not enough. After a crash during a snapshot install, the right database is a `.snap.db`. And a stale one must go, because etcd keeps an existing file of that name in place of the one that a leader sends (`SaveDBFrom`) |
| **Build a new `member`, hard-link the database, and exchange the two** | One atomic step for the log, the database and stale files, and the same for every kind of rewrite |

The IDs in the log then say which side of a crash a directory is on. A test kills 60 rewrites of three kinds at random
moments; each leaves the old or the new log, and finishes when run again. Every file and directory is synced before the
exchange, and its parent after. The package's tests don't cut the power.

We write the segment ourselves, copying entries undecoded with one sync. From `go test ./internal/node/etcddir -run '^$'
-bench Log`, on a shared 32-core VM, including the read that checks the log:

| log | keeping all | keeping 200 entries |
| --- | --- | --- |
| 1 MB | 7 to 8 ms | 7 ms |
| 300 MB | 390 to 420 ms | 140 to 150 ms |

## The membership

etcd takes Raft's configuration from the database, which we don't touch. So the source's log gets committed entries:
add itself, then remove every ID that the database or the tail names. We don't work out which old changes etcd will
accept, since it rejects the removal of a stranger harmlessly.

The source must come in first, or Raft panics for want of a voter, and etcd rejects it if an old member has its URL.
That is the usual case: it restarts where it was. etcd compares URLs as strings and dials without the fragment, so the
source joins as `https://host:port#ID` and drops the fragment after the removals. A port with a leading zero would do
once, but an abandoned generation can leave that spelling behind; the ID is unique.

## An override

An override moves the revision, which no log entry can do. The tail must be applied first: a compare-and-swap on the
revision of a key written earlier in the tail would otherwise fail, after its client was told that it succeeded.

We run the tail through etcd's own appliers on a copy of the database, so that permissions, alarms and leases decide as
they would in a server. That code panics on a bad page, in goroutines of its own, so it runs in a child process. A test
zeroes a page, and gets an error and an unchanged directory. The new log begins at a position that no other has, which
forces every joiner to take a snapshot. This path copies and indexes the whole database; its time at 2 GB and more was
not measured.

We first set the consistent index last. A database that had never been flushed then had keys and no index in between,
and our own reader refused it. Only the tests on stock members with a long batch interval showed it.

## Stock 3.5 and 3.6

They take the membership from a `.snap` file at the log's base. Keeping the old file and the log after it fails when the
database is ahead of the log. So `rescue` begins the log at the database's index and writes a new `.snap` from the
database's members. That drops 3.5's v2 keys, so it looks for them first and blocks.

A seal had to stop etcd without looking empty, since etcd answers a missing `member` with a new cluster. It is a
regular file of that name, exchanged with the directory.
