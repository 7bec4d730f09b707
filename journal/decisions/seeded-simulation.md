# The seeded simulation

## The problem

Tests on real processes manage a few recoveries a minute, and can't put a fault between two chosen
steps. The planner's bugs need three or four rare things at once. `internal/lab/seeded` runs one
cluster's whole life in about 9 ms of CPU, and a seed replays it exactly.

```
go test ./internal/lab/seeded                                  # 20,000 seeds
go test ./internal/lab/seeded -run TestSeeds -v -seeds 1000000 -timeout 2h
go test ./internal/lab/seeded -run TestSeeds -seed 4711        # one seed, with its trace
go test ./internal/lab/seeded -run TestSeeds -blow 'majority dies'   # one kind of blow
go test ./internal/lab/seeded -run TestSeeds -blow disaster          # a lost or old ledger, or a deletion
go test ./internal/lab/seeded -run TestHealing -first 1000 -heal-seeds 5000   # the scripted ailments
go test ./internal/lab/seeded -tags mutants -v -parallel 8 -run Weakened
```

A seed names a run only at one commit, since any change to the planner changes what follows.

## What is real, and what is modelled

| real code | modelled |
| --- | --- |
| `plan.Next`, `evidence`, the agent's `MayRun`, `MaySeal`, `MayRewrite` and `Intend`, the manifest's rules | The operator's passes, the agent's steps, the ledger's compare-and-swap, the scheduler |
| `core/mirror`, `core/gate`, the agent's `MayFreeze`, `MayCarry` and `Became`, `ledger/restate` | A member's links, the keeper, the steps of a freeze and a carry, the relay of a tail |
| `go.etcd.io/raft/v3`, with pre-vote, check-quorum, ReadIndex and snapshots | etcd's order of writes, the data directory and its rewrite, the gate and its leases |

As in etcd, a leader sends before it saves; entries are applied, and the backend committed, before the
log is saved; a hard state that only moves the commit index is not synced; membership changes are
validated when applied, and only a follower waits for that; a restart takes its membership from the
backend. Two members are connected if either knows the other's URL, and their messages arrive in order, as
with etcd's streams. A leader keeps its log while it sends a snapshot.

Each seed draws a world (3 or 5 members, 2 or 3 operators that may all race, zonal or regional volumes,
log lengths, disk and scheduler speeds, an operator that is idle or in a storm, whether floors ever arrive, who is mirrored) and a subset of the faults. It runs
one to four episodes: something that skews the logs, a blow to the quorum, and up to three more faults
that wait for a later step. Then the faults stop. The cluster has six minutes to be whole, with a write
acknowledged by every member, and a person overrides it if it stays blocked.

Left out: bytes on disk (`etcddir` has its own tests and fuzzers), certificates, watches, tenants' leases,
the ledger's own Raft and its rescue, admission and other clusters, the streams of reports and the operator's turns, pausing a cluster, the quick election, the ledger's own looks at other clusters, and
disks that hang for good. Heartbeats are 400 ms apart and leases last 5 to 20 s, to keep runs short. The
operator, agent and gate are copies of the real ones' logic, so they show that the design holds, and
not that those packages follow it. 3,000 seeds and the scripted ailments run 92% of the statements in `plan` and `evidence`.

## Choices

- **A log is a pointer into one tree of entries.** Each entry has the database that results from it.
  "Holds", "lost" and "rolled back" become comparisons of pointers, and a copy of a volume is an
  assignment. Its membership rules share no code with `evidence`, so each checks the other.
- **The simulation keeps its own election timers.** Raft draws them from `crypto/rand`. Followers get
  `TickQuiesced`, and the simulation calls `Campaign`.
- **Weakened rules are `go test -overlay` patches,** in `testdata/mutants.txt`. The product has no switches.
  They match the source text, so CI runs them as a step of their own.

## Rule 7's window

A run may lose a committed entry only if storage rolled a volume back, the volume was then trusted
because it still held the newest floor that survived, and that rollback undid this very entry. The run
then ends, since Raft promises nothing more. A volume that is trusted below its floor is a breach at once.

The window is wider than lost writes. A rollback can also undo a **vote**, and two leaders then share a
term. The checker excuses that only for the terms that the rollback covered.

The checker excuses nothing else. It once excused [a late reply](late-replies.md) and
[a source that kept crashing](a-source-that-fails.md); both were fixed in the product instead.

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
| 17 | A new cluster's only member was wiped before any operator saw it lead, and was made again under its ID. No client or peer had seen it | The ledger notes its data before it runs |
| 18 | A cluster with a quorum was forced: the record lagged a promotion, so the look was hasty, and a sync took over its 30 ms | A leader always gets the full time |
| 19 | Leadership flapped for a follower that nobody heard | [One hand-over, in a lull](bad-leaders.md) |
| 20 | A log cut back to a stale, longer tail passed its floor, under a database that was ahead. The member rejected entries for ever | The floor's term counts too |
| 21 | Down for ever: a source left its machine and came back at another port, and was called at the record's. Hidden while the model and the operator each chose the address | The step carries the address that the look used |
| 22 | Down for ever: a new voter's log was cut before any floor showed it. It answered heartbeats and refused every entry, so its leader stayed, and the generation never opened | Abandoned after 10 s with no commit |

Rules 3 and 4 themselves never lost a write.

Mirrors and hot recovery lost no write either, until the ledger was [lost or old](what-a-rebuild-may-assume.md) as well. They did make one old weakness
common: an operator whose list of volumes lagged closed a healthy generation, since mirrors made a majority without its asking the voter that had moved.

They also broke an override's guarantee, once in 20,000 seeds. A deposed leader's mirror was trimmed into its stale tail, and a log's base passes for
committed. A keeper now trims no further than the mirror's own commit.

## Checking mirrors

A breach of rule 12 loses a write only if a majority dies within the next moment. Nine of 37 weakened rules survived 2,500 seeds while only the outcome was checked. So each
acknowledgement, each save and each change to the list is now checked against the mirrors as it happens.

Three of the nine are still not caught, and were dropped: no check of a peer's generation, a restart of a member that died while it was carried, and a rebuild that trusts an old
record's mirrors. Other checks seem to stand behind the first two. Only unit tests cover them.

## What failed

An early version failed only 4 of 40,000 seeds, and looked strong. Then 13 of 45 weakened
rules survived 8,000 seeds each, among them "half is a majority". The logs seldom differed when the
blow came, and floors were so fresh that they hid every other rule. So each episode now skews the logs
first, three worlds in ten report no floors, faults can wait for a named step, and certificates are
checked against the truth directly.

The check that no cluster with a quorum is forced could never fire: it looked for an open generation just
after the record had closed it. That showed only because its mutant was caught by a different promise.
Bug 5 came to light the same way. A caught mutant proves little until one reads what caught it.

The gate's 400 ms wait at a start went uncaught at first, because no modelled recovery was that quick. Now some worlds
run twenty times as fast, and one blow keeps a reader on the old leader. The other wait, before a restarted member votes,
[is redundant](quorum-proof.md): 100,000 seeds pass without it.

Four mutants were once "caught" by the same seed, which failed with no rule weakened. The test now replays that seed unweakened.

Bug 18 was invisible while the model left the hasty look out. Two other failures were the model's own. It let a deposed leader
forward a membership change, which the member's term prevents. And it gave a moved voter's old process, though cut off, half of
the leader's messages, so that a cluster which seemed steady was forced. That was also the one failure of the first million that had
not been traced.

Two failures were the checker's. It left out a learner whose rollback no floor showed, and one with a bad page that nothing had read,
though rule 3 must count the memberships in their logs.

## Every long run

| code | seeds | failed | causes |
| --- | --- | --- | --- |
| af27d94 | 1,000,000 | 11 | Bugs 15, 16 and 17, a leader that was a learner on record, and the cut-off process |
| 370854b | 1,000,000 | 2 | Bug 17 |
| With the strict checker and the closer model | 250,000 | 0 | |
| With blows aimed at the gate | 1,000,000 | 3 | A failing source, twice, and the forwarded change |
| dd66829 | 600,000 | 5 | A failing source, four times, and the cut-off process |
| dcf9d9e | 400,000 | 3 | Two failing sources, twice, and bug 20 |
| d7812dc | 1,000,000 | 0 | |
| d6b81f0, before a rebase | 200,000 | 6 | Bug 21, four times; bug 5 [brought back](disputed-copies.md); the unread page |
| 1572c90, half before a rebase | 400,000 | 0 | |
| f025ede, from seed 1,000,001 | 1,000,000 | 1 | Bug 22 |
| e8ac0ee, from seed 1,400,001 | 200,000 | 0 | |

None of the failures lost a write or gave a stale read. The last run, of seeds 10,000,001 to 11,000,000:

| | |
| --- | --- |
| CPU, and simulated time | 161 minutes, for 443 days |
| Recoveries without loss | 793,851 |
| Recoveries by override | 161,715. In 69,333 overrides the old generation was alive |
| Generations abandoned before they opened | 457,159 |
| Blocks on a failing source | 18,993 |
| Volumes detached under a live process | 1,177,363 |
| Writes acknowledged, reads answered | 24.7 and 20.5 million |
| Runs that ended whole | 989,603 |
| Runs that ended with no volume or backup left | 6,407 |
| Runs that ended in rule 7's window | 3,990, of 78,858 unseen rollbacks; 2,057 in worlds with no floors, and 2 by an undone vote |

## Weakened rules

There are now 105, and `testdata/mutants.txt` records a seed for each. That one is tried first, and a search follows only if a change has moved the draws. The
whole step then takes under 3 minutes on 32 shared cores. One change to the planner moved 1 of about 100 seeds.

Six were caught seldom or never by chance. Five of them have an aimed blow, which is picked only by name and so changes no other seed: each is now caught within 13 seeds.
The sixth, a mirror that drops what another member lacks, survived 12,000 seeds because the check of blocks excuses a mirror that can't reach its base. It has a check of its own now.

At d7812dc, each of these 50 was caught. The seed is the first that broke a promise; five use a named blow.
All of them together take 13 minutes of CPU.

| rule, and how it is weakened | seed | promise broken |
| --- | --- | --- |
| 1: a silent machine is taken to mean no quorum | 5 | a cluster with a quorum is not forced |
| 1: a retired volume is deleted before the cluster is whole | 4 | no volume is deleted early |
| 1: a volume that an override gave up on is deleted | 39 | no volume is deleted early |
| 1: a rewrite does not check which generation the volume is in | 2338 | a late command changes nothing |
| 2: testimony counts without a seal | 24 | only sealed, intact volumes count |
| 2: a seal does not stop the process | 1 | only sealed, intact volumes count |
| 2: a seal does not stop a later start | 7747 | a sealed volume never runs again |
| 3: half of the voters is a majority | 6 | a majority of every membership testifies |
| 3: learners count toward the majority | 4 | a majority of every membership testifies |
| 3: only the committed membership counts | 198 | a majority of every membership testifies |
| 3: only the last membership counts | 1283 | a majority of every membership testifies |
| 3: only the source's applied membership counts | 198 | a majority of every membership testifies |
| 3: a volume with a damaged log counts | 40 | only sealed, intact volumes count |
| 3: a copy of another member counts | 14 | only sealed, intact volumes count |
| 4: the source is the highest commit index | 199 | no acknowledged write is lost |
| 4: the source is the longest log | 247 | never blocked with a sound majority |
| 4: the tail is cut at the commit index | 20 | no acknowledged write is lost |
| 4: the source need not hold the highest commit reported | 11460 | the source holds every commit reported |
| 4: membership entries in the tail are left to take effect | 40 | no phantom member |
| 5: the ledger is written without compare-and-swap | 303 | no panic |
| 6: a generation opens with one copy | 1 | shut until two copies |
| 6: gates open before the ledger says so | 1 | shut until open |
| 6: a learner is promoted on the operator's word | 1 | only a learner that has caught up is promoted |
| 6: any volume may be the source after an abandoned generation | 38 | no acknowledged write is lost |
| 6: a warm learner keeps commits that the source lacks | 36 | progress |
| 7: no floor on the log | 7 | no volume below its floor is trusted |
| 7: a database that is ahead excuses a log below its floor | 73 | no volume below its floor is trusted |
| 7: no start counter | 1123 | no volume below its floor is trusted |
| 7: a permit carries no floor | 3713 | no volume below its floor is trusted |
| 7: testimony is not held to a floor | 7 | no volume below its floor is trusted |
| 8: a recent commit is proof enough for a read | 5 | no stale read |
| 8: ReadIndex is proof enough for a read | 3946 | one generation at a time |
| 8: a proof is aged from when it was applied | 44 | one generation at a time |
| 8: an entry of an earlier term is proof | 655 | only what is committed is answered |
| 8: a new process does not wait out an older proof | 1250 | one generation at a time |
| 9: the leader proposes on any membership | 6 | one membership change at a time |
| 9: a change is proposed without being recorded | 1 | a membership change is recorded first |
| 10: the whole tail is said to be guaranteed | 161 | an override keeps its guarantee |
| 10: the guarantee counts commits that the source lacks | 310 | every recoverable cluster recovers |
| 10: an override does not move the revision past the old ones | 46 | revisions never go back |
| 10: an override goes on when its source has since lost entries | 189 | an override keeps its guarantee |
| 11: an override does not wait out the lease | 111 | one generation at a time |
| 11: an override needs no sealed voter | 769 | one generation at a time |
| 11: the sealed voter may be one that is leaving | 1194 | one generation at a time |
| 11: a closed generation gets leases | 2542 | one generation at a time |
| 11: a lease runs from when it arrives | 21170 | one generation at a time |
| 11: a majority of voters can renew a lease | 273 | one generation at a time |
| 11: the lease is not checked again before the reply | 218 | one generation at a time |
| 11: a reply may rest on a proof of any age | 11 | one generation at a time |
| 11: an override does not wait for members that are cut off from their disks | 166 | one generation at a time |
