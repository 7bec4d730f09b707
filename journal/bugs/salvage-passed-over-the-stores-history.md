# Salvage passed over the store's history

**Found by** a model tester of the tools.

**How it showed.** A person kept a blocked copy's history with an override. `salvage` exited 0 with no lost write, though the original's 20 were in the store. A restore to a revision that both had used exited 0 with the original's keys.

**Cause.** The volumes that such an override gives up have lost nothing, and `salvage` asked only them.

**Fix.** `salvage` says that the store had another history, and how to get it, and exits 3.

**What remained** is [fixed since](a-restore-gave-the-history-that-a-copy-gave-up.md).

**Test.** `acceptance` `TestAfterAnOverrideOfACopyNoRestoreGivesTheOtherHistoryUnasked`.
