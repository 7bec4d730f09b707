# An old backup's record stopped every restore

**Found by** a model tester of the backups, on SeaweedFS behind a proxy.

**How it showed.** Reads of the oldest snapshot's record failed for good, as for an archived object or a disabled key. `backup` exited 0, but no restore worked, and retention failed, so the object was never pruned.
With every volume lost the cluster stayed blocked, though a newer snapshot, its archive and the mirrors had all of it.

**Cause.** `readRecords` failed the whole list on any record, and `Began`, `History` and `Retain` read all records where they need only the newest few.

**Fix.** The list comes with the backups that are fresher than the unread one, and an error that names it. `Began`, `ChainTo` and `Retain` use those if they are enough, and otherwise give the error.
`backups` still exits 1, and says from which revision a restore works. Leaving the record out with a warning was the other option: a passing 503 would then have read as a gap in the archive.

**Test.** `backup` `TestAnOldRecordThatCannotBeReadStopsOnlyWhatNeedsIt`.
