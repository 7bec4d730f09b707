# An unfinished restore left its snapshot

**Found by** a model tester of the operator's tools.

**How it showed.** After restores among faults, snapshots stayed under `imported/` for good.

**Cause.** The first guess, a restore before the previous one's first backup, did not repeat. The times of those left match restores that were interrupted, or ran while an operator
was killed. Only a snapshot that the record or a certificate names was deleted.

**Fix.** After a routine backup, the cluster's other imported snapshots go once they are 6 hours old, unless an override is pending. It costs one listing for each backup.

**Left.** Those from before the cluster's oldest recorded opening stay, since they may be an earlier cluster's. So do those of a name that has no cluster.

**Test.** `operator` `TestTheSnapshotOfAnUnfinishedRestoreIsDeleted`.
