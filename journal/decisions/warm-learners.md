# Warm learners against empty ones

## The problem

After a recovery, the other surviving volumes hold nearly all the data. Letting them rejoin with it takes a rewrite of each log.
Replacing them with empty volumes is simpler, and copies the whole database to each.

## Both ways

Runs of `requorum drill scenarios/storm-tenth.yaml --seed N` at 52f40eb, with seeds 1, 2 and 3. The host was a 32-core AMD EPYC VM that
other work kept at a load average of 80 to 220, so a difference of under about 3 s means little.

| | p99, s | full size, s | scheduler calls | copied, MB |
| --- | --- | --- | --- | --- |
| **Warm** | 19.9, 18.8, 22.2 | 53.5, 51.0, 52.8 | 66, 64, 66 | 0, 0, 0 |
| `--warm=false` | 21.4, 24.8, 20.3 | 79.6, 81.8, 71.9 | 106, 108, 96 | 96, 95, 74 |

## The choice

Warm. With 2 to 16 MB a cluster, the p99 differs by no more than the noise. The gain is in the scheduler: empty learners take about 60%
more calls, and full size comes about 25 s later. The copy grows with the data, and a generation can't open until its second voter has it.
We did not run `--warm=false` at [real sizes](real-sizes.md).
