# An old operator deleted the last writes

**Found by** the model that [made a deletion store them](a-deletion-lost-the-writes-after-its-last-backup.md), as what that fix left. A model fixer showed it on the program of ddde32ba.

**How it showed.** In mid-upgrade, `delete` exited 0. An operator of ddde32ba then destroyed the volumes, with the writes that followed the last backup.

**Cause.** Any operator may come to own the cluster, and the record has no way to hold an old one back. The command also fell back on the old order by itself.

**Fix.** An operator asks each other one whether it has the new call, and refuses the last backup and the order if one lacks it. The refusal comes with the backup, so it holds for the old command too. The command no longer falls back.

**A second hole.** [The note that stood in for the old command's word](an-old-command-deleted-without-the-last-writes.md) was in the store, so it was missed if the store failed just then. It is now in the ledger, under a key that ddde32ba does not read.

**Not chosen.** To refuse while an operator is silent. One dead host would then stop every deletion, for good, to guard against a release that it probably does not run.

**What remains.** An old operator that was away for the order, or that is put back before the deletion ends, still destroys those writes. So does the old command at an old operator.

**Cost.** Nothing is deleted with a last backup until the operators are upgraded. A deletion takes up to 4 s longer while an operator's host is silent. The ledger keeps a small key for each deleted name. Within two minutes of a `delete` that was interrupted, `--no-backup` may have to be given twice, now also if the store is down.

**Tests.** `admin` `TestNoDeletionIsOrderedWhoseLastWritesAnOldOperatorCouldDestroy` and `TestTheLastReleasesDeletionKeepsTheWritesAfterItsBackup`, and `acceptance` `TestAnOperatorOfDdde32baIsGivenNoDeletion`, failed without the fixes. `TestADeletionThatAnOperatorOfDdde32baTakesOverStoresTheLastWrites` is the expected failure.
