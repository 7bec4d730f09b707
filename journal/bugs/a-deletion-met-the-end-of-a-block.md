# A deletion met the end of a block

**Found by** a model tester of the operator's tools, in two ways.

**How it showed.**

- A script repeated a refused `delete` while the store was away and the machines returned. Two of 18 clusters were destroyed, sound, with no backup and no archiving.
- This release's command gave a blocked cluster to an operator of ddde32ba, which checks nothing. It lost 20 of 20 writes.

**Cause.** The command chose to take no backup from one reading of the record, and the operator checked another. Its order was the one that earlier commands send for `--no-backup`, so a cluster that was no longer blocked passed, and so did any earlier operator.

**Fix.** That order is now a call of its own, which the HTTP API makes too. The ledger's write is refused unless the cluster still can have no backup, and has not opened again since it was checked. An operator that lacks the call gets only a cluster with no data.

**Not chosen.** To have every such order owe its last writes. The `--no-backup` of ddde32ba could then delete nothing while the store is down.

**Cost.** A deletion that meets a recovery exits 3, and must be repeated. While every operator is of an earlier release, a blocked cluster needs `--no-backup`.

**What remains.** An earlier release's command still has the race, if the block ends before an operator reads its order. That order is the same as its `--no-backup`. `admin` `TestAnEarlierCommandsDeletionThatMeetsTheEndOfABlockLosesNothing` is the expected failure.

**Tests.** `admin` `TestADeletionThatMeetsTheEndOfABlockIsRefused`, and `access` `TestAnOperatorOfDdde32baIsFoundOutBeforeALastBackupAndDeletesWithoutOne`.
