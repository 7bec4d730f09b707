# Every running member is carried into the new generation

**Problem.** A hot recovery kept one process. Every other member was killed, rewritten and booted. A spike traced 7% of a zone's failed requests to that, all on the second
survivor of a cluster of five. And it made a false verdict dear: a zone that stalled for a moment lost every connection, and its clusters ran on one voter until their members
had booted, which is seconds at 16 MB and a minute at 8 GB. A detector that acts after 150 ms will be wrong now and then, so that had to be cheap first.

The obstacle is etcd's membership. The source's first entries remove the others. etcd never takes a removed ID back, can't make a voter a learner, and stops when it applies its own removal.

| way | verdict |
| --- | --- |
| Keep the others as voters | [Tried before](a-second-survivor.md). The first write then waits for the slowest survivor, and it does nothing for members that return later |
| Keep their IDs, with a new kind of entry that demotes a voter | Only argued. A member of the last release would reject that entry and go on with another membership, and so would stock etcd after a rescue. The decision would also have to guess who will return |
| Keep their IDs inside the process, and translate at its edges | Only argued. IDs are in messages, votes, entries, snapshots and Raft's status, and one that is missed corrupts a log |
| **Give the running process its new ID** | Chosen |

The last leaves the same volume, log and ledger record as a rewrite and a start. So evidence, audits and rebuilds are untouched, the operator sends the same `Rewrite`, and any failure
falls back to killing the process. The price is inside the member: a new Raft node beneath a running etcd, a new log directory, and three words that etcd takes for constants (`etcdhooks/renumber.go`).
The gRPC services keep the old ID, so replies are corrected on their way out.

## What else stood in the way

| obstacle | what it cost | change |
| --- | --- | --- |
| The source answers a removed member's message with 403, and etcd then exits | A woken member died before its agent could reach it | Such messages are dropped |
| The gateway cut a frozen member's clients once the source was ready | Every held call | It waits 2 s |
| Only voters answered, and a second voter needs a mirror first | In one trace the member was added 69 ms after the opening, and promoted after 517 ms | It answers as a learner. A round is an entry that it proposed and applied, or the voters' word, so its own vote never mattered |
| One learner at a time | The fourth member's clients waited for three promotions | All are added first |
| Repairs wait for a calm half second, and a look waits for dead machines | Up to a second | Not while a member holds calls |

Rejoining at the decision, beside the source's carry, would save about 20 ms more. It was left: its syncs would compete with the recovery's, and a frozen member may be the one that the tail is read from.

## Figures

`requorum drill scenarios/faults/zone-stalls.yaml` stops a zone for 0.4 s under seven clusters, at 300 writes/s. Three runs each, in turn, with volumes in memory, on a 32-core VM that other work kept at a load of 75 to 90.
The later build has other changes too, and the rows of the table above were not measured apart.

| | restarted (3bec15f) | carried |
| --- | --- | --- |
| Writes that failed or ended unknown | 96, 51, 34 | **0, 0, 0** |
| Full size after the zone woke, median | 2.4, 1.5, 1.6 s | **0.52, 0.45, 0.46 s** |
| The same, for the last cluster | 4.3, 3.1, 2.9 s | 1.03, 1.04, 0.69 s |
| The same, for the one with 256 MB | 4.3, 3.1, 2.9 s | 0.50, 0.38, 0.38 s |

A rejoin itself took 17 to 40 ms in most traces, and at most 120. In `TestNoCallFailsAtEitherSurvivorOfFive` and the test after it, on the real disk, the second survivor answered 65 to 108 ms after the source, in four runs.
That is a rejoin, a look, a write to the ledger and the change that adds it, one after another. [An heir](an-heirs-path.md#the-second-survivor) now does without the look and the write.

**A wrong guess:** that only the others' clients were at risk. When a source was slow to open, the woken members still said that they were ready, and the gateway moved the source's clients to them. A source now counts as frozen until it opens.

The same happened with no recovery. Followers that wake after 4 s read their leader's old heartbeats, and say for 0.6 s that they are ready, though it has stepped down. Its watches were cut in every run.
So a member that has just woken now takes no clients from one that waits.

## What the simulation showed

- With two learners, each stayed one for good in 3 of 400 seeds. A fourth voter waits for a fifth to be ready, and only a joiner counted as that.
- **A wrong guess:** that the check of a member's commits would carry the rule. No seed needed it while the etcd cluster ID was also checked, since a running member can only have diverged as the source of an abandoned
  generation, and the next one is always cold. The weakened forms drop both. The check stays, for a ledger that has gone back.
