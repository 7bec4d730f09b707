# The history that a restore gave up was dated after the restore

**Found by** a model tester of the operator's tools.

**How it showed.** After a restore in place of a busy cluster, `backups` listed a time at which clients had already read the restored keys. A restore to it brought the mistake back.

**Cause.** The last snapshot of the given-up history bore the time of its upload. The fix that dated snapshots by what they show had missed this caller.

**Fix.** It bears the time of the certificate, which comes after every seal and before the opening.

**Test.** `agent` `TestASealedVolumesSnapshotHasTheTimeThatItsHistoryEnded`.
