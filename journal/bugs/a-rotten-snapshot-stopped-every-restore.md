# A rotten snapshot stopped every restore

**Found by** a model tester of the backup store.

**How it showed.** One bit flipped on an S3 server's disk. A cluster that lost every volume stayed down, and each `restore` failed, though an older snapshot and the archive had every write.

**Cause.** A snapshot was given up only if a download ended well with wrong bytes. This server notices the damage, and cuts its reply short.

**Fix.** A restore goes on from the next base that leads as far. A recovery's base is chosen by an operator, so the failed download leaves a mark in the store, and the base that failed longest ago is taken.

**Dropped.** Marking it as damaged. A bad link fails in the same way, and would condemn every snapshot in turn.

**Test.** `backup` `TestASnapshotThatCannotBeReadIsTriedLast`.
