# One active operator against shares

## The problem

With one active operator, its death stops every recovery until another takes over, and one process does all the work. With shares,
each replica drives some of the clusters, but they must agree on who uses the scheduler next.

## Both ways

Runs of `requorum drill scenarios/storm-tenth.yaml --seed N` at 52f40eb, with seeds 1, 2 and 3. The host was a 32-core AMD EPYC VM that
other work kept at a load average of 80 to 220, so a difference of under about 3 s means little.

| | p50, s | p99, s | full size, s | busiest operator, cores |
| --- | --- | --- | --- | --- |
| **Shares** | 12.9, 13.5, 14.2 | 19.9, 18.8, 22.2 | 53.5, 51.0, 52.8 | 0.11, 0.11, 0.10 |
| `--shares=false` | 12.1, 15.2, none | 19.9, 18.1, none | 51.4, 50.3, 52.9 | 0.13, 0.13, 0.15 |

The third run without shares has no number. Only 975 of 1,149 requests were answered before the fault, where the drill needs 90%. We put
that down to the busy host, but did not confirm it. It lost no write.

## The choice

At 12 clusters, shares are no faster: the scheduler sets the pace. They take about a fifth off the busiest operator's CPU. They stay the
default because work grows with the fleet, and [an overloaded operator](operator-overload.md) is a failure that we have seen. These runs
don't show that gain, and we did not record whether the operator that died was the active one.
