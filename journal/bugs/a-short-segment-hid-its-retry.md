# A segment that was stored short hid its retry

**Found by** a model tester of backups and restores, by reading.

**How it showed.** In a test, a store that kept part of an upload left a chain that failed its checksum, though the retry was
whole.

**Cause.** The retry has another key, and a chain takes the first segment that continues it.

**Fix.** A segment that the store shows at the wrong size is deleted.

**Test.** `TestASegmentThatWasStoredShortDoesNotHideItsRetry`.

**Tried and left.** Deleting after any error could remove a whole segment that the next leader had gone on from.
