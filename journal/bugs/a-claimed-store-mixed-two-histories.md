# A claimed store mixed two histories

**Found by** a model tester of the backup store.

**How it showed.** A copy of a fleet replaced its original, which had run on. A restore then gave a state that never existed, with the original's keys and some of the copy's. If the original had held more elections, `backup` exited 0 and retention deleted that snapshot at once.

**Cause.** An agent that found the store ahead tried again until it was not. A term and an index name one entry only within one history, and a copy uses them again.

**Fix.** Before it archives, fills a gap or takes a snapshot, an agent checks that its log has the store's last entry, and that it is the same one (`agent/otherhistory.go`). A segment's key has its last entry's time to the microsecond, so that seldom takes a download. Otherwise it stores nothing, and the error gives the two ways on.

**Options.** Always comparing bytes would stop the archive for good once an old backup key is gone. Beginning a new generation by itself would give one revision two meanings, and let retention delete acknowledged writes. Blocking the cluster would let any machine's credential for the store stop every cluster.

**Cost.** Such a cluster serves, but has no new backups until a person chooses. Each snapshot lists the archive since the last one.

**Tests.** `agent` `TestNothingIsAddedToAStoreThatHasAnotherHistory`.
