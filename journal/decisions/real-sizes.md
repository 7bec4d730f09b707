# What broke at 2 and 8 GB

**Problem.** Every earlier recovery had run on a few megabytes, where a copy, a boot and a hash cost nothing.
We ran `heavy-2gb` and `heavy-8gb` with `--keep`, and read the operator's log, which times each step. The host
was shared: its load was 30 to 210 on 32 cores, and a 2 GB boot took from 4.2 to 17.6 s with it. The runs are in
[performance](../../docs/reference/performance.md).

## Wrong guesses

| we expected | we found at 2 GB |
| --- | --- |
| Reading the log three times would show | 4 to 10 ms a time, once it is in the cache |
| The source's rewrite, which waits for its placement, would show | 0.08 to 0.44 s. We left it, since the way round is a second membership change |
| A warm learner would be sent a snapshot | Never: no run in which the volumes survived copied a byte |
| Promoting a replacement would stall writes | No write after the opening took over 0.3 s, once the hash was fixed |

## The empty replacement took the learner's place

With one volume lost, the cluster opened after 39.8 s, and with none lost after 14.3 s. Learners join one at a
time, and the planner preferred a warm one only among those that had booted. An empty member boots in 50 ms, and a warm one
needs over 4 s. So the empty one held the place for its whole copy, and a complete copy sat idle for 26 s.

| option | verdict |
| --- | --- |
| Always wait for a warm joiner | No: a small cluster would wait in the scheduler's queue to save a copy of 0.1 s, and a boot that never ends would hold it for ever |
| Remove the empty learner when a warm one is ready | No: two more membership changes, and a wasted copy |
| **Wait as long as the copy would take** | 13.4 and 14.8 s. At worst it doubles the copy's time, and below 100 MiB there is no wait |

## Comparing hashes stopped all writes

Seconds after each recovery the log said that no member could commit, and one write took 1.35 to 1.47 s in each of
three runs. etcd's `HashByRev` holds the shared read transaction while it reads the whole database, and every write needs that
lock. The operator asks all voters at once, after each join and every six hours. On a busy host, `first-version` took 3.2 s over it, which
broke the run of probes and added 7.7 s to its time.

Asking one voter at a time would still stop that voter's clients. So the member has its own hash: the keys as of the last compaction, from
the index, and then every later change, 128 to a transaction. It takes about as long (1.2 to 2.0 s at 2 GB, 4 to 5 s at 8 GB; 7 to 8 s at 2 GB on
a very busy host when all of it is compacted), and the slowest write in three runs with no copy took 0.04 to 0.07 s.

**Our first version was wrong.** At 8 GB it found that a sound replacement differed, and the operator replaced it. etcd
caches a copy of its write buffer, and a commit does not invalidate that copy. Until the next write, a range over the
database and the buffer gives the last commit's rows twice. It showed only because the drill's traffic had just stopped. A test now hashes on
both sides of a commit; it failed three times in three before the fix.

`requorum verify` asks for the same hash, on the control port. We did not put it behind the tenant's `HashKV`: its value differs from etcd's, which
needs a private part of the index, and a tenant may compare that with `etcdutl hashkv`. So a tenant's own `HashKV` still stalls a voter, as on stock etcd.

## A learner that indexes looks stuck

A member that gained neither entries nor bytes for 60 s was replaced. A learner gains neither while it indexes its snapshot.
At 8 GB it was promoted 124 s after it was added, of which the copy needs 86 s. Smaller keys or a fuller quota would pass the minute, and so
would each replacement after it. The wait now grows by a second for each 30 MiB.

## Read-ahead hid the log

The agent read the database first, from eight threads, and the testimony waited behind it for the log. With the log first, sealing
and reading a cold volume fell from 1.1 and 1.4 s to 0.29 s. That usually ends before the scheduler has placed the member.

## What is left is one boot

From the fault, with one volume lost, in seconds:

| | 2 GB, load 42 | 8 GB, load 102 |
| --- | --- | --- |
| Suspect, detach, attach | 6.2 | 8.3 |
| The scheduler's start; seals, verdict and rewrites run beside it | 2.8 | 2.9 |
| etcd's boot, until both copies are up | 4.3 | 28.3 |
| Add, promote, open | 0.04 | 0.04 |

At 8 GB the survivor was the later one, by 2.4 s. Its old process took 1.1 s to end, and its rewrite 2.8 s, on a disk that it shared with
the other machine's read-ahead and the deletion of the lost volume. Two copies need the moved volume, and its member may not run before it is placed. So no boot can
begin sooner, and `reattach` pays for the same one, and then for an election.

A run at 8 GB with both volumes moved lost 9.4 s between the placement and the start. Every sync on the host stalled, the ledger's
too, and the operators dropped their shares for 4 s. Two read-aheads of 11 GB were under way on the one disk, which is the likely cause, but other
work used that disk too. Real volumes don't share a disk with the ledger. [A smaller read-ahead](second-outages.md) has since cut such stalls.

We tried the index alone, on 1.95 million keys in order and a warm cache, three times each:

| setting | opening bbolt, s | index, s |
| --- | --- | --- |
| As shipped | 0.65 to 0.89 | 2.6 to 3.8 |
| No huge pages | 0.70 to 0.91 | 2.8 to 3.3 |
| `GOGC=300` | 0.69 to 0.83 | 3.1 to 3.8 |
| etcd's `restoreChunkKeys` at 500, not 10,000 | 0.66 to 0.73 | 2.2 |

Only the last helps. It needs `go:linkname` into a private variable, which is a fork by another name, and it shrinks a cache
that keys with many revisions use. We did not take it. Huge pages help with [keys in random order](boot-and-join.md), and not here.

## Sharing the VM

To save time we ran two drills at once, one on the disk and one in memory, and expected them not to meet. Two runs of `heavy-2gb-lost` that shared the VM
missed the target of 1.15 times `reattach`.

| seed | Requorum | `reattach` | beside Requorum's run | Requorum alone |
| --- | --- | --- | --- | --- |
| 1 | 20.0 s | 14.3 s | Another drill began to load 2 GB onto the same disk | 12.9 s |
| 2 | 20.4 s | 17.6 s | Another drill was loading 8 GB into memory | 16.4 s, and `reattach` 18.3 s |

Seed 2 draws a slow scheduler. Alone, its 16.4 s were 1.1 s of suspicion, 10.3 s to detach, attach and start, and a boot of 4.9 s, with no wait between them.
We kept no log of the shared run, so a slower boot is the likely cause of its other 4 s, and not a proven one.

So that sharing would not flatter Requorum, we ran all of `reattach`'s 8 GB seeds again alone.

## A slow boot at 8 GB

At f025ede, seed 1 was writable after 53.1 s, and seeds 2 and 3 after 31. It passed every check, and we did not run it again. The operator's log puts the
whole difference in etcd's boot on the two moved volumes, which are read cold from one disk:

| run | placed after, s | the survivor's boot, s | the moved members' boots, s |
| --- | --- | --- | --- |
| Seed 1 | 11.3 | 22.7 | 41.8, 52.7 |
| Seed 2 | 11.3 | 17.9 | 19.9, 19.8 |
| Seed 3 | 10.3 | 19.3 | 20.8, 21.8 |
| Seed 1, one volume lost | 11.0 | 18.8 | 18.5 |

It was the first run on a new VM. So were two slow runs of `reattach`: 49.2 s with seed 1, and 57.1 s with seed 3, which also shared the VM. The same seeds have
also taken 33.7 and 33.5 s. We suspect the VM's disk, but did not measure it. Seed 1's ratio of 1.08 is therefore of two slow runs; against the faster
`reattach` it would be 1.58.

## The scenario was wrong too

It killed two machines in two steps, and the first returns only when its processes have ended: 0.4 s at 2 GB and 0.9 s at 8 GB, near
the 1.2 s after which a contender acts on what it knows. It now kills their rack, and a contender is told of every kill at once.
