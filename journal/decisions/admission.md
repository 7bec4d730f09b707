# Pacing the scheduler's calls

## The problem

When a zone dies, every volume in it wants a move at once. The scheduler's queue is first in, first out, and holds 20 s of work. Past
that it refuses, and each refusal costs it a tenth of a call. So a repair that can wait stands in front of a cluster that is down.

## Both ways

With admission, an operator keeps about 50 ms of work in each queue and sends the most urgent step next. With `--admission=false` it
sends each step at once. All runs used seed 1.

| scenario | admission | p99 | calls | refused |
| --- | --- | --- | --- | --- |
| `storm`, 5021dc6 | on | 19.7 s | 699 | 0 |
| `storm`, 6e40efa | off | None: 44 of 60 still down when we stopped the drill at 200 s | | |
| `storm-slow-scheduler`, 9411cc8 | on | 169.2 s | 699 | 0 |
| `storm-tenth`, 52f40eb | on | 19.9 s | 66 | 0 |
| | off | None: 5 of 6 still down after 300 s | 2,985 | 2,972 |
| the same, with a scheduler five times slower | on | 117.3 s | 66 | 0 |
| | off | None: 5 of 6 still down after 300 s | 3,229 | 3,224 |

The full-size runs had a 32-core AMD EPYC VM to themselves, and the small ones shared one. The small run without admission lost no write.

Without admission the scheduler does not slow down: it stops. The arithmetic fits a collapse. In the small run it refused 10 calls a
second, which costs 1 token a second, and it earns 0.5. That rests on the assumed cost of a refusal, and on callers that keep
retrying. Long back-off would avoid the collapse, but not put the urgent calls first. We did not build it.

## Hedges

A down cluster's other volumes must move sooner or later, and one may overtake a slow call. A Monte Carlo model of the queue alone,
over 2,000 seeds, gave these p99s:

| hedges | median | 95th percentile |
| --- | --- | --- |
| None | 20.4 s | 43.3 s |
| The oldest cluster first | 19.9 s | 21.9 s |
| **The newest cluster first** | 19.4 s | 21.4 s |

The cluster whose first move went last has the most to gain from a second.

## What it assumes, and where it is weak

The window needs the scheduler to say when a call leaves its queue. That is an assumption about the world: a real scheduler may
only say when a call is done.

**A wrong guess.** A call that took over 5 s used to make its hedge as urgent as a first move. With the whole scheduler five times
slower nearly every call does, so each cluster moved all its volumes before the next got one, and the storm took 169 s where about 100
was expected. Such a hedge now has a class of its own, after every first move. On 18 clusters at 1.5 calls/s slowed five times, with one
seed and both at once, the p99 fell from 141.7 to 83.5 s, and full size went from 182 to 187 s. The full storm fell
from 169.2 to 88.4 s (9ac4fa3). The cost is that a truly stuck call is
overtaken only once the first moves are out, which leaves its cluster about as late as the last one.
