# A database with no log was passed over

**Found by** a model tester of the standalone tools.

**How it showed.** Accepting loss used a stale directory and kept 5 of 205 keys, though a sound database had all. With two stale
copies the verdict was Safe.

**Cause.** The cluster ID is in the log, so such a database belonged to no cluster and was left out of the source and of what is
known to be committed.

**Fix.** It is matched by the members that it has heard of. One with none in common is foreign, and is no longer sealed.

**Test.** `TestADatabaseWithNoLogIsWeighed`.
