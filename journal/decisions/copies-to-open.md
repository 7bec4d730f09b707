# Opening on one copy or two

## The problem

A new generation could take writes as soon as its source leads. Rule 6 keeps it shut until two copies vote, or three if that many
survive. We wanted the price of that wait.

## Both ways

The commit "Try opening a generation on one copy" opens on the source alone. The next commit reverts it.

Runs of `requorum drill scenarios/storm-tenth.yaml --seed N` at 52f40eb, with seeds 1, 2 and 3. The host was a 32-core AMD EPYC VM that
other work kept at a load average of 80 to 220, so a difference of under about 3 s means little.

| | p50, s | p99, s | full size, s |
| --- | --- | --- | --- |
| **Two or three copies** | 12.9, 13.5, 14.2 | 19.9, 18.8, 22.2 | 53.5, 51.0, 52.8 |
| One copy | 11.8, 11.0, 11.6 | 16.7, 21.6, 19.1 | 53.6, 53.0, 53.7 |

The full `storm`, seed 1, once each on one such VM that ran nothing else:

| | commit | p50, s | p99, s | full size, s |
| --- | --- | --- | --- | --- |
| **Two or three copies** | 867e8fd | 12.0 | 21.0 | 55.1 |
| One copy | d734703 | 11.5 | 18.2 | 55.2 |

## The choice

Two. One copy saves about 2 s at the median on the busy host, and 0.5 s on the quiet one. It saved 2.8 s of the full storm's p99, which is about as much as
that varies [from run to run](earlier-runs.md#the-storm). Either way the cluster must wait for a majority of
volumes to testify, which is most of the time, and the joiners boot beside the source.

For that time, an acknowledged write would be on one disk, just after a zone has died. No run lost a write, but none had a second fault.
There is no flag for it.
