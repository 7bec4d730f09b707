# One look for a whole recovery

**Problem.** The operator looked, planned, took a step, and looked again. That cost nothing while a recovery waited 15 s for volumes. With
mirrors the steps take a few ms each, and every look that waits for a dead member costs 0.7 s.

| option | for | against |
| --- | --- | --- |
| Shorter time-outs | No new code | A busy member is taken for a dead one, and each step still pays |
| A second, scripted path for hot recoveries | Fastest to write | Two planners, and the simulation would check only one |
| **Put each reply into the last observation, and plan again** | One planner. Any surprise brings a real look | The observation ages, so it is built on for 2 s at most |

An old observation is safe here because each decision is a compare-and-swap, and each command names the state that it expects.
The one look begins as soon as reports are overdue, asks nothing of the overdue, and ends with a survivor's alarm. Repairs wait until
no recovery has been in a hurry for 0.5 s, and 5 s at most. We did not measure these three changes one by one.

In a `storm` at 1372185 (one run, a quiet 32-core VM), `scripts/recovery-stages` gave, in ms:

| | suspect | close | seal | decide | start | open | lease |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median | 1019 | 38 | 67 | 29 | 64 | 20 | 28 |
| longest | 1094 | 96 | 159 | 108 | 200 | 106 | 65 |

Clusters that had lost quorum took writes after 1.5 s (p99), and those that only had to elect a leader after 1.3 s.

## What went, and what came

- **Four lines of looks, the overload modes and the switch of the garbage collector** are gone. They rationed the many looks of a
  [recovery that moves volumes](fewer-looks.md). One queue by need is left.
- **Swaps in the ledger are batched**, with no timer, so a lone one waits for nothing. In `BenchmarkRecoveries`, on a busy host, two runs of 6,000 at once
  had a p99 of 1,040 and 923 ms before, and 409 and 641 ms after. For 60 and 600 the difference is noise.
- **The failure detector is a pure package**, `core/liveness`. The seeded simulation does not run it yet.

## Two faults that speed brought out

**A recovery fitted between two beats of readiness.** The gateway sent the dead members' clients to a survivor that was already
frozen, and they stayed there for 0.6 s after the source took writes. It now holds them back. That took `storm` from 2.0 to 1.5 s, one run each.

**An operator that flapped with its zone** reached the ledger before it heard the other zones again, took them for dead, and forced
sound clusters. An operator now has no share unless it reaches a majority of the ledger's voters.

## A lost command

With single requests and replies dropped (`TestEveryHotCommandAndReplyIsLost`), five outages of six lasted 22 to 35 s and ended cold. A step holds its lane until its
call ends, and the limits (seal 30 s, tail 60 s, carry 20 s) were no shorter than the planner's 20 s for a carry. So no lost call was ever repeated.

| option | |
| --- | --- |
| Short limits | They cut a slow disk or a long tail, every time. And two seconds of failed carries abandon the generation |
| **Send a copy, and let the first call go on** | Chosen. The commands are idempotent, so a wrong guess costs one call. A tail whose bytes move is not copied |

The first wait is 0.75 s: above the 0.5 s that a sound call may wait for a mirror, and below the planner's 1 s for a freeze. Each wait is half as long again, so an
agent that hangs gets 8 calls in 30 s. The test now drops several messages in one recovery, and took 29 s in place of 181 s (one run each, on a busy host). Six losses in one
top-up add 8 s to it, and it stays hot. A seal that is lost twice still ends cold, in 2 to 4 s, if another volume can be moved meanwhile.
A copy goes by the same connection, so it does not help where that has died silently. We did not measure what the copies cost an overloaded operator.

## Still short

- `tenfold` took 10.4 s (p99; median 5.5 s), down from over 50 s, and missed its 4 s. [A storm of six thousand](a-storm-of-six-thousand.md) goes on from there.
- [A second fault](a-second-fault.md) still costs a cluster on one member 4 to 7 s.
- A volume that sat out two generations is refused as a warm learner, since the source's log can't show that they share a history. It is
  replaced with an empty one. The rewrite used to be asked for five or six times: the planner names no defect while a scheduler call is under way.
