# A large database with no writes got no snapshot to end its archive's gap

**Found by** a model tester of backups and restores.

**How it showed.** After a rebuild from the archive, 75 MB had no new snapshot 150 s later, and a second total loss blocked it.

**Cause.** The old snapshot stood in for a new one because its archive had the member's revision, which is true across a gap if no
key is written.

**Fix.** The archive must also reach the member's generation and come near its last entry. A backup for a gap that the leader
reports has no stand-in.

**Test.** `TestALargeDatabaseGetsASnapshotOnlyWhenThatPays`.
