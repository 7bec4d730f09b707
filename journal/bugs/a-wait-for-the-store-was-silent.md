# Nothing said that a cluster waited for the backup store

**Found by** a model tester of [the fix for young clusters](a-young-cluster-left-no-trace.md), on plain hosts.

**How it showed.** With the store unmounted, a new cluster stayed `Creating`, while `explain` and the log said "Generation 1 opens." An override's generation waits in the same place.

**Cause.** The refusal was logged only at debug level, and the planner knows nothing of it.

**Fix.** The operator warns once, and `explain` gives the store's error.

**Test.** `acceptance` `TestARebuildFindsAClusterWithNoBackupWhoseMachinesAreSilent`.
