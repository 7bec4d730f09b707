# One backup's unreadable record failed listings, restores and a name's reuse

**Found by** a model tester of the backup store.

**How it showed.** With one old record denied, `backups` and a restore in place failed, and `plan` left out the archive. After a rebuild of the ledger, a deleted cluster's failed each `apply` of its name.

**Cause.** A listing stopped at that record and gave an error with what it had. Only the agent's replay went on from such a partial answer. The reuse of a name needed the newest backup's revision.

**Fix.** A listing passes over up to three such records, and every caller that can do with the rest does. `backups` names the object. For a deleted cluster, the copy of its record and the index in the snapshot's key
bound the revision from above, since an entry makes one revision at most.

**Kept.** A live cluster's newest record has no stand-in for a rebuild of the ledger, which says that the store is unread. `plan` [got one later](an-unread-newest-record-hid-every-backup.md).

**Tests.** `acceptance` `TestAnOldRecordThatCannotBeReadStopsNoListingPlanOrRestore` and `TestADeletedClustersUnreadableRecordLeavesItsNameFree`, and `backup` `TestARecordThatCannotBeReadHidesNoOtherBackup`.
