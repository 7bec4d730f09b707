# Moving the fewest volumes first

## The problem

A cluster of five with three members in a dead zone needs only one of those volumes for a majority. Moving all three is simpler, and
the fastest of three arrives sooner. But the scheduler's queue is shared with every other cluster that is down.

## Both ways

The commit "Try moving every volume of a down cluster at once" gives all of them the top class. The next commit reverts it.

Runs of `requorum drill scenarios/storm-tenth.yaml --seed N` at 52f40eb, with seeds 1, 2 and 3. The host was a 32-core AMD EPYC VM that
other work kept at a load average of 80 to 220, so a difference of under about 3 s means little.

| | p50, s | p99, s | full size, s |
| --- | --- | --- | --- |
| **The fewest first, the rest as hedges** | 12.9, 13.5, 14.2 | 19.9, 18.8, 22.2 | 53.5, 51.0, 52.8 |
| All at once | 13.0, 19.8, 16.6 | 30.9, 37.9, 33.6 | 54.4, 52.3, 53.6 |

The full `storm`, seed 1, once each on one such VM that ran nothing else:

| | commit | p50, s | p99, s | full size, s | scheduler calls |
| --- | --- | --- | --- | --- | --- |
| **The fewest first** | 867e8fd | 12.0 | 21.0 | 55.1 | 699 |
| All at once | 97c9324 | 21.5 | 37.8 | 54.3 | 699 |

## The choice

The fewest first. With all at once, the last cluster of the small fleet waits behind up to 15 moves where it waited behind 5. Both fleets miss 30 s in every run.
Both make the same moves in the end, so full size comes no later. [Hedges](admission.md#hedges) keep the gain of a second volume.
