# An unreadable newest record hid every backup from `plan`

**Found by** the model that fixed [unreadable records](an-unread-record-failed-listings-and-restores.md) elsewhere. `plan` offered no backup, and said that the store could not be listed.

**Cause.** It asked only for the newest backup, and nothing stands in for that.

**Fix.** If only that record fails, the rest are listed, and the freshest is offered unless it is from before an override. The plan names the record, and says on the backup's row that there may be a fresher one.
This was first turned down because a passing error could cost the writes between two backups. So the listing reads the record again, and an older backup never displaces one that a whole reading found.
No recovery without a person uses this answer.

**Tests.** `operator` `TestAnOlderBackupIsOfferedIfTheNewestRecordCannotBeRead`, which was an expected failure, and `acceptance` `TestAnOverrideGoesOnFromTheBackupBeforeANewestThatCannotBeRead`.
