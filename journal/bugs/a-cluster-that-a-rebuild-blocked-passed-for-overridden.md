# A cluster that a rebuild had blocked passed for overridden

**Found by** a model tester of the operator's tools.

**How it showed.** Two volumes were out of reach during a rebuild, and returned. From then on each recovery uploaded a whole snapshot, and a restore that gave up 6 writes was recorded with none known.

**Cause.** While the record is unproved, `MinRevision` is raised past every override that may have been missed. The cluster's revisions never reached that, so all of them passed for given up.

**Fix.** That rise is headroom, as in [a-rebuild-disowned-a-sound-backup.md](a-rebuild-disowned-a-sound-backup.md), which also says what is still open.

**Tests.** `restate` `TestARebuildIsNotTakenForAnOverride`, `operator` `TestARecoveryAfterARebuildWantsASnapshotOnlyIfTheLastMayLeadNowhere`.
