# Six remainders of other fixes, and their tests

**Found by** the models that made those fixes, mostly by reasoning. A model fixer showed each in the planner or its package, and none on real processes. One was [then fixed](a-volume-with-anothers-data-was-deleted.md). These five are open, and have an expected failure.

| what remains | why the small fix was not taken | test |
| --- | --- | --- |
| A recovery does not wait for a keeper that [a rebuild of the ledger](a-rebuild-forgot-a-mirror-that-had-more.md) could not read | A wait alone gains nothing. The mirror is on record as attaching, so it is no evidence once its keeper answers. It was [fixed later](a-recovery-after-a-rebuild-awaited-no-keeper.md) | `plan` `TestARecoveryAfterARebuildOfTheLedgerWaitsForAKeeper` |
| The successor to a rebuilt source's mirror may not reach back to the old mirrors | A mirror is filled from memory, and the source waits for the old one until that is released | `plan` `TestARebuiltClusterKeepsAMirrorThatJoinsTheOldOnesOnceItsSourceHasMovedOn` |
| `plan` offers no backup while [the newest one's record](an-unread-record-failed-listings-and-restores.md) can't be read | An override chooses from the same answer, so a passing error could cost the writes between two backups. `restore` takes the older one | `operator` `TestAnOlderBackupIsOfferedIfTheNewestRecordCannotBeRead` |
| [An entry that takes every voter long](a-long-entry-was-begun-again-and-again.md) costs generations if that is over 15 minutes, or a voter restarts in its first minute | Voters that hang, or that hold up a quick copy, look the same | `plan` `TestALongEntryCostsNoGeneration` |
| An override [deletes a key that had moved](an-override-deleted-a-key-that-had-moved.md), if its request had no room for the move | Dropping each release after the first put that is left out would revive every later lock, whether or not a key moved. Only the source knows which keys matter | `leaselogs` `TestAnOverrideKeepsAKeyThatLeftALeaseAfterManyLostPuts` |

**Guessed wrong.** The first model of a long entry committed nothing meanwhile, so its generation closed after 10 s for want of progress. The test now also requires that a 10-minute entry closes none.
