# A slow refusal put off a needed snapshot

**Found by** a model tester of the backup store.

**How it showed.** A bucket answered 503 slowly for 55 s after a restore. 130 s after it was well, nothing since the restore could be restored.

**Cause.** A failed backup waited ten times as long as it had taken, even if the archive led nowhere without it.

**Fix.** A snapshot that begins a history or closes a gap is tried again within 30 s, and does not wait for other clusters' outages.

**Cost.** More tries at a store that is down.

**Tests.** `operator` `TestASlowFailureDoesNotPutOffTheSnapshotThatARestoreNeeds`.
