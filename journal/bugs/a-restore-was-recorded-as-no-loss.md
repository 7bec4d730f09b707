# A restore in place was recorded as no loss

**Found by** a model tester of backups and restores.

**How it showed.** `overrides` said that no loss was known of a restore that gave up 100 revisions.

**Cause.** The record lowers an override's loss to what the sealed volumes would have lost, and for a restore those are not what
is used.

**Fix.** A restore keeps the loss that it was given with.

**Test.** `TestARestoreStaysOnRecordWithWhatItGaveUp`.
