# v2 keys passed as safe when the database was ahead

**Found by** a model tester of the standalone tools.

**How it showed.** `rescue` exited 0 and dropped a v2 key that stock 3.5 serves from the same directory.

**Cause.** A database that is ahead of its log makes the usable log empty, and that was the log searched for v2 writes.

**Fix.** The search then reads the log as written, and the other directories too. A deletion that may have been overwritten does
not count.

**Test.** `TestV2KeysAreSeenWhenTheDatabaseIsAheadOfTheLog`.
