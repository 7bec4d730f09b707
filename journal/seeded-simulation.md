# The seeded simulation

## The problem

Tests on real processes manage a few recoveries a minute, and can't put a fault between two chosen
steps. The planner's bugs need three or four rare things at once. `internal/sim/seeded` runs one
cluster's whole life in about 9 ms of CPU, and a seed replays it exactly.

```
go test ./internal/sim/seeded                                  # 20,000 seeds
go test ./internal/sim/seeded -run TestSeeds -v -seeds 1000000 -timeout 2h
go test ./internal/sim/seeded -run TestSeeds -seed 4711        # one seed, with its trace
go test ./internal/sim/seeded -tags mutants -v -timeout 2h -run Weakened
```

A seed names a run only at one commit, since any change to the planner changes what follows.

## What is real, and what is modelled

| real code | modelled |
| --- | --- |
| `plan.Next`, `evidence`, the agent's `MayRun`, `MaySeal`, `MayRewrite` and `Intend`, the manifest's rules | The operator's passes, the agent's steps, the ledger's compare-and-swap, the scheduler |
| `go.etcd.io/raft/v3`, with pre-vote, check-quorum, ReadIndex and snapshots | etcd's order of writes, the data directory and its rewrite, the gate and its leases |

As in etcd, a leader sends before it saves; entries are applied, and the backend committed, before the
log is saved; a hard state that only moves the commit index is not synced; membership changes are
validated when applied, and only a follower waits for that; a restart takes its membership from the
backend. Two members are connected if either knows the other's URL, as with etcd's streams.

Each seed draws a world (3 or 5 members, 2 or 3 operators that may all race, zonal or regional volumes,
log lengths, disk and scheduler speeds, whether floors ever arrive) and a subset of the faults. It runs
one to four episodes: something that skews the logs, a blow to the quorum, and up to three more faults
that wait for a later step. Then the faults stop. The cluster has six minutes to be whole, with a write
acknowledged by every member, and a person overrides it if it stays blocked.

Left out: bytes on disk (`etcddir` has its own tests and fuzzers), certificates, watches, tenants' leases,
the ledger's own Raft and its rescue, admission and other clusters, pausing or deleting a cluster, and
disks that hang for good. Heartbeats are 400 ms apart and leases last 5 to 20 s, to keep runs short. The
operator, agent and gate are copies of the real ones' logic, so they show that the design holds, and
not that those packages follow it.

## Choices

- **A log is a pointer into one tree of entries.** Each entry has the database that results from it.
  "Holds", "lost" and "rolled back" become comparisons of pointers, and a copy of a volume is an
  assignment. Its membership rules share no code with `evidence`, so each checks the other.
- **The simulation keeps its own election timers.** Raft draws them from `crypto/rand`. Followers get
  `TickQuiesced`, and the simulation calls `Campaign`.
- **Weakened rules are `go test -overlay` patches,** in `testdata/mutants.txt`. The product has no switches.
  They match the source text, so they are kept out of the ordinary test run.

## Rule 7's window

A run may lose a committed entry only if storage rolled a volume back, the volume was then trusted
because it still held the newest floor that survived, and that rollback undid this very entry. The run
then ends, since Raft promises nothing more. A volume that is trusted below its floor is a breach at once.

The window is wider than lost writes. A rollback can also undo a **vote**, and two leaders then share a
term. The checker excuses that only for the terms that the rollback covered.

Two other limits are in the checker. A process that was cut off from its disk may still deliver a reply
that it had committed before, even after an override (rule 11 does not wait for it). And a cluster whose
only possible source crashed in four generations running may stay blocked until its next try.

## Bugs that it found

| | what went wrong | fix |
| --- | --- | --- |
| 1 | **A write that nobody held was acknowledged.** A cut-off leader's volume moved, and its successor caught up under the same ID. The old process came back and heard a heartbeat meant for the successor. Raft commits on a heartbeat without checking terms, so it applied its stale tail. One seed in 250,000; then reproduced on real processes | An applied entry proves a quorum only if it is of Raft's current term |
| 2 | An override of an abandoned generation did not wait out the lease. An old member then acknowledged a write that the override had dropped | It waits |
| 3 | A second override guaranteed indexes and revisions beyond the first one's loss | The first one's guarantee stands |
| 4 | A backup from before an override guaranteed indexes that had since been used for other writes | It guarantees none |
| 5 | A volume from an abandoned generation passed as a warm joiner, since only the order of terms can be checked below a log's base. An override later guaranteed its entries | Such data must match exactly |
| 6 | A second override, from an old backup, reused revisions that clients had seen | The record keeps the last leap |
| 7 | Down for ever: a voter that never heard of its promotion never campaigns, so it went on naming its dead leader | Its word does not count |
| 8 | Down for ever: a source whose database crashes etcd has the freshest log once rewritten, so it was chosen again | Another copy goes first; else blocked, and retried after 5 s, doubling |
| 9 | Down for ever: an override's damaged source was abandoned, for the fault that the override had accepted | Only its rewrite can fail it |
| 10 | Down for ever: an opening generation waited for evicted joiners, which are never added | They are not counted, and a sound witness rejoins |
| 11 | Blocked with a sound majority: a removed voter was retired before any follower had synced the removal's commit | A membership is proved by a barrier that follows it |
| 12 | Blocked with a sound majority: a promotion that only the lost source had logged still had to be covered | Memberships are weighed afresh |
| 13 | Never whole: a joiner was given a dead voter's address, and etcd lets no two peers share a URL | The old URL gets a fragment first |
| 14 | Never whole: a surplus voter held the only free machine, or a zonal volume's zone was full | The voter leaves; the volume is replaced |
| 15 | A cluster with a leader in sight was forced, because Raft dropped one barrier during a hand-over | A member that says it leads gets 3 s |
| 16 | Down for ever: joiners held every live machine, and a voter's volume had nowhere to go | A cluster that is down may share a machine |

Rules 3 and 4 themselves never lost a write.

## What failed

An early version failed only 4 of 40,000 seeds, and looked strong. Then 13 of 45 weakened
rules survived 8,000 seeds each, among them "half is a majority". The logs seldom differed when the
blow came, and floors were so fresh that they hid every other rule. So each episode now skews the logs
first, three worlds in ten report no floors, faults can wait for a named step, and certificates are
checked against the truth directly.

The check that no cluster with a quorum is forced could never fire: it looked for an open generation just
after the record had closed it. That showed only because its mutant was caught by a different promise.
Bug 5 came to light the same way. A caught mutant proves little until one reads what caught it.

One mutant is not caught, in 30,000 seeds: a new process that does not wait out the 400 ms of an old
proof. No modelled recovery or election is that quick.

## A million seeds

At commit af27d94, seeds 1 to 1,000,000 took 148 minutes of CPU, for 438 simulated days.

| | |
| --- | --- |
| Recoveries without loss | 758,973 |
| Recoveries by override | 108,554, of which 25,538 overrides had the old generation alive |
| Generations abandoned before they opened | 506,974 |
| Volumes detached under a live process | 921,623 |
| Writes acknowledged, reads answered | 23.1 and 16.4 million |
| Runs that ended whole | 991,078 |
| Runs that ended with no volume or backup left | 5,618 |
| Runs that ended in rule 7's window | 3,293 of 85,747 unseen rollbacks; 1,865 of them in worlds with no floors, and 3 by an undone vote |
| **Runs that failed** | **11** |

None of the 11 lost a write or gave a stale read.

- Nine forced a cluster that had a leader in sight. Seven were bug 15, during a hand-over. In one the leader
  had been promoted but was still a learner on record, and the operator asked only voters for proof; it
  now asks any member that leads. In one the barrier failed for a reason that was not traced.
- One was bug 16.
- In one, a new cluster's only member lost its data before anyone had joined, and was made again under the
  same ID. No client or peer had seen the first, so this is harmless, but the checker reports it.

The million have not been run again since those fixes. At f7aaa34, which has them, seeds 1 to 80,000 pass.

## Weakened rules

At commit 1efe73a, each of these 47 was caught. The seed is the first that broke a promise.

| rule, and how it is weakened | seed | promise broken |
| --- | --- | --- |
| 1: a silent machine is taken to mean no quorum | 17 | a cluster with a quorum is not forced |
| 1: a retired volume is deleted before the cluster is whole | 4 | no volume is deleted early |
| 1: a volume that an override gave up on is deleted | 24 | no volume is deleted early |
| 1: a rewrite does not check which generation the volume is in | 1308 | a late command changes nothing |
| 2: testimony counts without a seal | 23 | only sealed, intact volumes count |
| 2: a seal does not stop the process | 2 | only sealed, intact volumes count |
| 2: a seal does not stop a later start | 13436 | a sealed volume never runs again |
| 3: half of the voters is a majority | 6 | a majority of every membership testifies |
| 3: learners count toward the majority | 31 | a majority of every membership testifies |
| 3: only the committed membership counts | 43 | a majority of every membership testifies |
| 3: only the last membership counts | 414 | a majority of every membership testifies |
| 3: only the source's applied membership counts | 43 | a majority of every membership testifies |
| 3: a volume with a damaged log counts | 9 | only sealed, intact volumes count |
| 3: a copy of another member counts | 16 | only sealed, intact volumes count |
| 4: the source is the highest commit index | 191 | no acknowledged write is lost |
| 4: the source is the longest log | 2 | never blocked with a sound majority |
| 4: the tail is cut at the commit index | 1 | no acknowledged write is lost |
| 4: the source need not hold the highest commit reported | 7145 | the source holds every commit reported |
| 4: membership entries in the tail are left to take effect | 85 | no phantom member |
| 5: the ledger is written without compare-and-swap | 397 | a closed generation stays closed |
| 6: a generation opens with one copy | 1 | shut until two copies |
| 6: gates open before the ledger says so | 1 | shut until open |
| 6: a learner is promoted on the operator's word | 1 | only a learner that has caught up is promoted |
| 6: any volume may be the source after an abandoned generation | 26 | no acknowledged write is lost |
| 6: a warm learner keeps commits that the source lacks | 13 | progress |
| 7: no floor on the log | 20 | no volume below its floor is trusted |
| 7: a database that is ahead excuses a log below its floor | 185 | no volume below its floor is trusted |
| 7: no start counter | 659 | no volume below its floor is trusted |
| 7: a permit carries no floor | 2012 | no volume below its floor is trusted |
| 7: testimony is not held to a floor | 20 | no volume below its floor is trusted |
| 8: a recent commit is proof enough for a read | 1 | no stale read |
| 8: ReadIndex is proof enough for a read | 318 | one generation at a time |
| 8: a proof is aged from when it was applied | 14585 | no stale read |
| 8: an entry of an earlier term is proof | 384 | only what is committed is answered |
| 9: the leader proposes on any membership | 11 | one membership change at a time |
| 9: a change is proposed without being recorded | 1 | a membership change is recorded first |
| 10: the whole tail is said to be guaranteed | 84 | an override keeps its guarantee |
| 10: the guarantee counts commits that the source lacks | 748 | every recoverable cluster recovers |
| 10: an override does not move the revision past the old ones | 24 | revisions never go back |
| 10: an override goes on when its source has since lost entries | 681 | an override keeps its guarantee |
| 11: an override does not wait out the lease | 208 | one generation at a time |
| 11: an override needs no sealed voter | 53 | one generation at a time |
| 11: the sealed voter may be one that is leaving | 53 | one generation at a time |
| 11: a closed generation gets leases | 681 | one generation at a time |
| 11: a lease runs from when it arrives | 20193 | one generation at a time |
| 11: a majority of voters can renew a lease | 157 | one generation at a time |
| 11: the lease is not checked again before the reply | 233 | one generation at a time |
