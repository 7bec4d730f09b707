# A new fleet refused its first backup

**Found by** a model tester, on S3.

**How it showed.** Just after `up`, `backup` said that the store had no mark, and advised `store claim`.

**Cause.** A local fleet's clusters open without the store. The operators mark it beside that, and after a failure wait up to 30 s to try again. A bucket that refused writes for the first 20 s showed it.

**Fix.** `backup` first marks the store, by the same rules, if the fleet has yet to have one.

**Test.** `operator` `TestANewFleetsFirstBackupDoesNotWaitForItsStoreToBeMarked`.
