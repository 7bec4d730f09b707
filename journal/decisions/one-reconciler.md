# One reconciler, for the operator and the seeds

## The problem

The seeded simulation ran the real planner inside an operator of its own, of about 770 lines. The real operator's worker made many
decisions that the planner never saw: whom to ask, how long to wait, what to remember, and what to add to a command. A reading of the two showed how far they had drifted.

| | the real worker | the copy |
| --- | --- | --- |
| A member's promise (rule 7) | Fetched from the machine that a volume has left | Never set |
| A member that left a request unanswered | Asked only in the background | Asked at every look, and heard at once |
| A look at a cluster that has lost its majority | Asks nothing of the overdue, and no proof | Asked everyone |
| A dead machine | Reports, probes and the other operators' word | Two time-outs |
| What is remembered | Lost when the cluster is well, or changes hands | Testimony lasted as long as the operator |
| Floors go to the ledger | Every 10 s | Every 2 s |

So the short cuts that make a recovery fast were the very code that no seed ran.

## The options

| option | for | against |
| --- | --- | --- |
| Bring the copy up to date | No risk to the product | It would drift again at the next change |
| Share the helpers, and keep two loops | Small steps | All four faults below are in the loop, or in what it remembers |
| Run the real goroutines on a fake clock | No rewrite | Go chooses the order of goroutines, so a seed would not replay |
| **A pure state machine, with two drivers** | One copy, and it replays | Code that waited in line becomes callbacks |

Only the last was built.

## The design

`Step(now, event)` returns effects. A call is an effect with an ID and a typed answer. The reconciler keeps what it will do with each answer, and its
own timers, so a driver needs one timer and knows nothing of looks or steps. Calls and timers belong to tasks, and abandoning a task is what cancelling a context was.

- **It reads the operator through an interface,** as Raft reads its storage. Reports, floors and the scheduler's list are shared by thousands of clusters, and copying them into events would cost more than the decisions.
- **A turn in a queue is a call.** The worker used to ask the queue whether it had withdrawn a step in time. Now a turn that comes too late is just given back, so that race is gone. Commands that wait for nothing no longer pass through a queue at all.
- **The driver enforces each call's limit,** since the transport must know the deadline.

The simulation had to learn that a connection breaks. Its old operator gave every command 3 s, where a real one may have 30 minutes.

## What the seeds found

| fault | how often | fix |
| --- | --- | --- |
| A look that had left questions out closed a generation whose quorum had just come back. No write was lost | 5 of the first 2,000 seeds | A second, full look, if the voters that answered say that they have a leader. A minority's own alarm spares it, so a hot recovery takes one look as before |
| In a storm, the members that an override gives up were asked only every 10 to 60 s. It was decided while they went on committing | 1 of 35 seeds in which they wake under hung agents | Its decision and its opening each rest on a full look |
| The record took a member's new machine before it had started there. Only the worker knew where its promise was, and a takeover forgot that | 1 of 800 aimed seeds | The record keeps the old machine until then. The worker's own note of it is gone |
| A member ran on a second machine and moved to a third, with no quorum to record the second | 1 of 600 seeds with a troubled recovery | Every machine that was sent a permit is asked too |

Two limits remain. A takeover still forgets the last row's machines. And for up to half a second after a machine comes back, its operator has not yet heard it, and may recover a cluster that would have
gone on by itself. That loses nothing, and asking every dead machine would slow each hot recovery by a time-out. The check that no cluster with a quorum is forced now allows for
that half second. The old copy passed it only because it heard every member at once.

## What it costs

The machine was shared, with a load of 30 to 55 on 32 cores, so only large differences count. The model is `requorum sim model --clusters 2000`, with
seeds 1 to 8, and the two builds took turns. All 312 clusters were recovered hot in every run.

| | before | after |
| --- | --- | --- |
| Time to writable, p99: median of the runs, and their range | 1.30 s, 1.26 to 1.51 | 1.30 s, 1.24 to 1.54 |
| The operators' CPU in the recovery | 3.5 s, 3.2 to 3.8 | 3.65 s, 3.2 to 4.1 |
| CPU for one seed | 33 ms | 65 ms |

A seed costs more because the real reconciler looks whenever a step ends, and ten times a second while a learner catches up: 218 passes a seed, with nearly half of the time in the
planner. Seeking an heir only for a voter that is slow took 8% off that.

## Wrong guesses

- I expected the detector's sweeps and reports to be the seeds' new cost. They are 6% of it.
- I first took any process on the new machine for proof that the member had started there. A seed moved a volume back to a machine where its old process still ran.
- I meant to turn promises off in some runs, so that the floors would still be tested alone. A blow that kills the machine, and its note with it, catches those weakened rules at the first seed.
- I expected the weakened rules to be caught as easily as before. Some had only been lucky: eight needed from 800 to over 3,500 seeds once the draws had moved. Four aimed blows now catch them, seven within ten seeds.
- One weakened rule of mine left a variable unused. The build that all of them share then failed, and each of 200 was built by itself, which slowed the run and failed only that rule.
