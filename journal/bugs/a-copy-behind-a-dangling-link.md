# A copy passed while its link to the store dangled

**Found by** a model tester of the check for copies of a fleet's directory.

**How it showed.** `backups` was a link to a disk that was not mounted. `up` on a copy failed, but recorded the copy as the fleet's home. Once the disk was back, the copy ran on its original's store.

**Cause.** A link with no target resolves to itself, which is inside the directory.

**Fix.** Such a link counts as leading outside.

**Test.** `layout` `TestACopyIsRefusedIfItsBackupsAreALinkToTheOriginals`.
