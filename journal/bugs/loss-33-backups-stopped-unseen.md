# Backups stopped unseen

**Found by** a model tester of the commands.

**How it showed.** With every member marked for replacement, or with snapshots that did not fit the store, there was no backup and
`status` said that all was well.

**Cause.** A marked member was never asked, and `status` knew only of the archive.

**Fix.** A marked member that serves is asked last. Each operator tells the others which of its clusters' backups fail or have
missed a period, and they count as behind in `status`, the metric and the alert.

**Test.** `TestAMemberThatWaitsToBeReplacedIsBackedUpLast`, `TestBackupsThatHaveStoppedAreLate`,
`TestSnapshotsThatFailShowInTheStatusWhileTheArchiveGoesOn`.
