# A machine backed up to the old store

**Found by** a model tester of the backup store.

**How it showed.** One machine kept the old URL when the store moved. The new store got nothing of the clusters that it led, `status` was clean, and `backup` exited 0.

**Cause.** The old store keeps its mark and its owner, and nothing compared an agent's store with the operators'.

**Fix.** Each claim leaves an object named for its time. Operators tell agents the newest, and an agent writes to no store that lacks it (`backup/claims.go`). An operator also looks for each new snapshot in its own store.

**Wrong guess.** A random name in the mark would move with a store that is copied, and comparing URLs would refuse two paths to one store.

**Cost.** A listing every 30 s for each operator, and one more request for each snapshot. A move that release ddde32ba claimed shows only at the next snapshot.

**Tests.** `backup` `TestAnAgentThatMissedAMoveWritesNothingToTheOldStore`; `operator` `TestASnapshotThatTheOperatorsStoreLacksIsNoBackup`.
