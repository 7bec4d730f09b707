# `delete` said that it left no backup, while the archive had all the data

**Found by** a model tester of backups and restores.

**How it showed.** With no snapshot, it printed neither the UID nor `erase`, so the values stayed in the store and could not be
found.

**Cause.** It listed only snapshots, and under `imported/` only for an imported cluster. It also called an encrypted store
unencrypted.

**Fix.** It names the archive, the `restore` that brings it back and the `erase`, for any cluster that has opened.

**Test.** `TestADeletionNamesTheArchiveThatItLeaves`.
