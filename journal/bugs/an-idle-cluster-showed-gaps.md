# An idle cluster showed gaps

**Found by** a model tester of the operator's tools.

**How it showed.** `backups` listed each snapshot of an idle cluster as an era of its own. A restore to a time between two of them worked.

**Cause.** The gate's own entries are archived only by the thousand, so the snapshots were ahead of the archive. A restore has the leader archive those first, and the listing did not.

**Fix.** If the last of several eras is a lone snapshot, the listing has the leader archive too, for 2 s at most, and looks again. Joining eras of equal revision would have hidden a real
gap, in which users or leases may have changed.

**Test.** `acceptance` `TestTheSnapshotsOfAnIdleClusterAreOneEra`.
