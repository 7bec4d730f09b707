# A restore in place could not be undone whole

**Found by** a model tester of the operator's tools. Under load, the store ended 16 acknowledged writes short of what the restore gave up.

**Cause.** The archive was flushed before the generation closed. Members acknowledge writes until they are sealed, and nobody archived a sealed log.

**Fix.** Once the restored cluster serves, `restore` has the freshest given-up volume stored as a snapshot with its whole log applied, if that goes past the archive. That needs a majority
of the volumes, or the log might end in writes that others replaced. Without one it says so, and points to `salvage`.

**Cost.** One more snapshot for each restore in place under load.

**Test.** `acceptance` `TestARestoreInPlaceUnderLoadCanBeUndoneWhole`.

**Wrong guess.** Archiving the sealed log's tail looked cheaper, but a segment must name the revision that it reaches, and only applying it tells that.
