# A stalled backup used up a tenant's quota

**Found by** a model tester of the changes since ddde32ba, who stalled S3 for 25 s during a streamed backup. No release has this bug.

**How it showed.** A database that was steady at 84 of 128 MiB grew to 129, and hundreds of puts got `database space exceeded`.

**Cause.** The backup keeps freed pages from being used again. It looked at the file's growth only between two writes, and one write could wait for a minute. It also always allowed 1/32 of the quota, even if less was left.

**Fix.** The growth is watched beside the writes, and ends one that waits. A database within its quota may grow by only half of what is left.

**Cost.** A nearly full database is more often copied to the machine's disk first.

**Tests.** `TestABackupThatWaitsForTheStoreEndsOnceTheDatabaseHasGrown`, `TestABackupNeverTakesTheRestOfAQuota`.
