# One pure planner, and what it may remember

**Problem.** A recovery has ten steps on several machines, any of which can fail or be repeated, and the
operator that runs it can die at any point. Creation, repair, resizing and overrides need most of the same
steps.

| option | why not |
| --- | --- |
| A workflow for each job, with its progress in the ledger | The progress is a cached note that can disagree with the disks. Each workflow needs its own handling of every second fault |
| Recording each volume's move in the ledger | A write before every scheduler call, at the moment when the ledger has just lost a member. The scheduler's calls are conditional already, so a race only wastes one |
| **One function from a fresh observation to all the steps wanted now** | Chosen. Neither of the others was built |

The ledger holds only decisions: the phase, the members and the one proposed change. Creation is a
recovery from nothing, and an override is a recovery with another origin. The same function runs in the
[seeded simulation](seeded-simulation.md), which found over a dozen bugs in it.

**Time.** The planner has to wait, for an election or a lease. It gets the time with the observation and
returns when it first saw each condition that still holds. Losing that memory only restarts a wait, which
is exactly what rule 11 asks of a replica that takes over.

**Learners join at run time.** Writing the first learner into the source's log would save one proposal,
about 5 ms. It would also need that learner's address before the source could be rewritten, and would tie
the generation to a joiner that may be slow. So a joiner boots first, and the first one up is added.

## What a fresh look costs

A look waits 0.7 s for whatever doesn't answer, and dead machines never do. In the first run, a recovery
with no scheduler delays took 2.6 s from the kill, of which 1.4 s was two looks that waited again for what
the first had already found silent:

| look | waited for | now |
| --- | --- | --- |
| After the detach | A survivor that still named its dead leader, trying to commit | If the last look got no proof and too few voters are in reach to give one, it gets 30 ms |
| After the certificate | The dead members, because they were remembered by ID and had new ones | They are remembered by address, and asked in the background |

The demo's zone loss then took 1.7 to 1.8 s as clients saw it, 1.2 s of it noticing. The only thing
carried from one look to the next is that somebody did not answer, and an answer ends that at once.

## Wrong guesses

- We thought that a bound on scheduler calls was all the admission that an operator needed. On 4,000
  modelled clusters, an operator that was short of CPU heard every machine late, looked at every cluster,
  and forced 470 that had a quorum. Looks needed a bound too, and silence a yardstick.
- The first replica to reach the ledger owned every cluster for 50 ms, until it heard of the others. Two
  owners then placed two members of one cluster on one machine. A replica now waits half a second before it
  takes a share.
