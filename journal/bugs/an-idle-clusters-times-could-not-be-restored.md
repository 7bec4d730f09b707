# An idle cluster's recent times could not be restored

**Found by** a model tester of the backup store.

**How it showed.** A cluster took no write for longer than its retention. A restore to 12 s before a mistaken delete exited 3.

**Cause.** An idle cluster archives nothing, so retention removed every segment. The archive then went on from the newest snapshot, and nothing led from one older snapshot to the next.

**Fix.** The archive is brought up to date after each routine backup, as after a person's.

**Cost.** One small segment for each idle cluster in each period.

**Test.** `acceptance` `TestAnIdleClustersArchiveReachesItsSnapshotsUnasked`.
