# A refused deletion left a backup each minute

**Found by** a model tester of upgrades.

**How it showed.** Beside operators of ddde32ba, a deleted EtcdCluster rightly waited. But the store gained a full snapshot each minute.

**Cause.** The controller took the last backup first, and only its order found the operator too old.

**Fix.** It first asks each operator whether it has that call.

**Cost.** 1.5 s while an operator is silent.

**Tests.** `access` `TestAnOperatorOfDdde32baIsFoundOutBeforeALastBackupAndDeletesWithoutOne` has the question. `kubernetes` `TestADeletionThatAnOperatorIsTooOldForLeavesNoBackup` fails if the controller does not ask it.
