# hang-1: a restore that kept failing filled the fleet

**Found by** a model reviewer of the ledger's recovery, and a model tester who replayed public reports of etcd failures.

**How it showed.** With one wrong byte in the newest backup, or a mistyped store for an import, the restore was tried again without pause until no machine had
room. No older backup could be chosen, and other tenants could not recover.

**Cause.** Each try took a generation and three new volumes, and old ones were freed only once the cluster was whole. It was never `Blocked`, so it took no
other override.

**Fix.** [Tries spend nothing](../decisions/every-wait-ends.md#tries-that-spend-nothing): they back off and free their blank volumes, and the cluster is `Blocked` with the
cause.

**Tests.** `TestARestoreThatFailsSaysWhyBacksOffAndFreesItsVolumes` and `TestAnotherBackupCanBeChosenWhenARestoreFails`.
