# What proves a quorum

The window has since been removed: see [no clock decides a read](no-clock-decides-a-read.md).

**Problem.** A majority that is paused, detached and woken still exchanges heartbeats, so etcd's
ReadIndex succeeds and returns old values. Only a commit shows that a majority can still write. With the
commit check removed, `TestADetachedMajorityThatWakesRefusesEverything` gets an answer to a
linearizable read.

Both proofs were built:

- **A barrier** for each batch of reads and each watch event, proposed after they arrive. It needs no
  clock. It is in history as "Run etcd behind a gate that proves quorum with a barrier".
- **A window:** ReadIndex, plus an entry proposed in the last 400 ms that has committed. Any write
  through the member is such an entry. It ran until [a paused clock broke it](no-clock-decides-a-read.md).

## Measurements

`go test ./internal/node/member -run '^$' -bench 'Gate|Quiet'`: three members, mutual TLS, 1 KB values. Stock
etcd 3.7.4 ran as it comes, and *split*, with gRPC on a port of its own, which is its best case. The 32-core
host had a load of 40 to 70 from other work, and consecutive runs differed twofold. So the four ran at
the same time, for 10 s. Medians of three, as calls a second and p99 in ms:

| call, clients | stock | stock, split | barrier | **window** |
| --- | --- | --- | --- | --- |
| put, 1 | 575, 4.1 | 627, 4.7 | 578, 5.5 | 586, 5.6 |
| put, 64 | 4,137, 47 | 4,659, 44 | 4,697, 44 | 4,671, 47 |
| get, 1 | 796, 4.0 | 941, 3.7 | 371, 15 (two runs) | 919, 4.4 |
| get, 64 | 8,825, 35 | 13,310, 22 | 7,798, 37 | 12,450, 24 |
| millicores a member at 7.5 writes/s, with reads and a watch | 26.5 | 25.6 | 19.4 | 16.1 |

The window is within 7% of split etcd for throughput, and within 20% for the p99 of reads. The p99 of
a lone writer misses the 10% target: run by run it was 1%, 19% and 6% above split etcd. The barrier
misses the 25% target for reads, and costs a sync on every member for each. In a 50-member drill the
window added at most 9% to the entries of the four clusters sampled, counting failed compares as its own.

That table predates the check of the term described below. With it, 64 writers got 97%, 84% and 97% of
split etcd's throughput in three runs, with a p99 of 89%, 132% and 113% of its own. The host was too
busy to settle whether that meets the target. [A quiet one](gate-tail.md) showed that it did not, and why.

400 ms is longer than a client that writes every 250 ms needs, so such a client causes no barrier.

## What the window costs

It assumes that clocks run at about the same rate for 400 ms, and a new member has to wait it out.

The first plan counted that wait from when the member's own volume was sealed. That is wrong: the old
majority may share only its *last* sealed volume with the evidence. The start of the process is after
every seal and after the attach, needs no word from the agent, and overlaps the boot and the join.

Within one generation, the danger is an old leader that gets heartbeats from the earlier process of a
voter that has moved, while the rest elect another. A follower that wrote the proof's entry refuses to
vote for a whole election time-out, so ticks are never fast-forwarded, and a restarted member waits out
the window before it votes.

That last wait is redundant. A later leader must hold the proof's entry, so it heard from a leader after the entry was
proposed. That, or a restart, resets its election timer, and it can't campaign for another 900 ms, whoever would vote for it.
Only a hand-over campaigns sooner, and its leader has stepped down by then. Nor would the wait help if a timer did fire
early: a moved voter that has waited, and has never heard the leader, votes at once. It stays because it overlaps the boot.
The gate's own wait is needed, and the simulation catches its removal.

Raft's own hand-over skips that refusal, while the old leader still leads. If it heard nothing of the
election, and a moved voter's earlier process answered its heartbeats, it could serve a stale read for the
rest of the window. Holding every new leader's writes for 400 ms would close that, at a cost to every
election. Instead the old leader steps down first, and only then tells its heir to campaign, in that term
alone. If the heir loses, an ordinary election follows. The barrier has no such case.

## Wrong guesses

- An applied entry is not always a committed one. The seeded simulation found a deposed leader whose
  volume had moved, and whose successor had caught up. The new leader knows both by one ID, so its
  heartbeat gave the old process the successor's commit index. Raft took it without comparing logs, and
  etcd applied and acknowledged a tail that nobody else held. Both proofs had this hole. Now an entry
  counts only if the last one applied is of Raft's current term
  (`TestAMovedLeadersOldProcessAcknowledgesNoneOfItsTail`, which failed 4 of 4 runs without the check).
- Measured one after another, or together for only 4 s, the gate seemed up to 47% slower than stock.
  Stock etcd starts later, and so finished its run alone.
- `/health` and `/metrics` first needed only the recent commit, and answered for 400 ms after quorum
  was lost. They now need ReadIndex too.
