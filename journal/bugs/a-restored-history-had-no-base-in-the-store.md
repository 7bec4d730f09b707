# A restored history had no base in the store

**Found by** a model tester of backups.

**How it showed.** A site was lost 11 s after a restore in place. `restore --all --latest` exited 0 with the history that had been given up. With no fault at all, the first 15 s after a restore could never be restored. And after `delete` and `erase`, a bucket still had a version of the snapshot that the cluster had been restored from.

**Cause.** Only the ledger's certificates said which snapshot under `imported/` a history began from. So a new fleet could not find it, and `erase` did not know it. The first backup deleted it, whatever the retention.

**Fix.** Before an import, restore or override opens, its record is stored as `UID.began-GENERATION`. Listings, restores, retention and `erase` read those. The record is stored before the ledger accepts it, so a base is left out if the archive shows that the cluster went on without its generation. Where an earlier release left no base, the last record still shows that a later history began, and `--latest` refuses.

**Dropped.** Taking the first snapshot before opening, which doubles the upload of a lost site's 20 TB. Moving the snapshot into the cluster's folder, which is a copy in a bucket, and would hide it from older operators.

**Cost.** One more snapshot is kept for the retention after each import or restore. An import waits for two small writes.

**Tests.** `backup` `TestTheStoreAloneNamesTheBaseOfARestoredHistory`, `TestARestoreThatLapsedBeginsNoHistory`, `TestASeedStaysForTheWholeRetention` and `TestEraseTakesAClustersSeedsAndNoNamesakes`, and `acceptance` `TestTheLatestOfALostSiteIsAllThatTheStoreShows`.
