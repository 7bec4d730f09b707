# What the fixes cost a storm

The fixes between 391ada4 and c7ddf48 added work to a recovery and to every save: the ledger's floor, a member's promise, and checksums on the ledger's rows and the agents' files.
They were measured together, and not apart.

`requorum drill scenarios/storm.yaml --seed 601` ran on a quiet 32-core AMD EPYC VM, three times for each commit, in turn. In every run all checks passed, no write was lost, and all 60 recovered hot.

| | 391ada4 | c7ddf48 |
| --- | --- | --- |
| Time to writable, p99, s | 1.5, 1.4, 1.3 | 1.4, 1.4, 1.4 |
| p50, s | 1.3, 1.2, 1.2 | 1.2, 1.3, 1.2 |
| All at full size, s | 55.2, 54.4, 55.2 | 55.8, 54.7, 55.7 |
| Write p99 before the fault, ms | 18.3, 48.5, 15.8 | 30.2, 28.5, 19.4 |
| CPU seconds of the whole drill | 1,982, 1,778, 1,783 | 1,760, 1,793, 1,849 |

No difference is larger than the spread between runs. That does not show that the cost is nothing: this bed has one disk and no distance, so an added round trip is cheap on it.
