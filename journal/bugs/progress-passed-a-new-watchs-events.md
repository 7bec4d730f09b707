# Progress passed a new watch's events

**Found by** a model tester's checker of watches, and then once in 5,348 watches. No gap was shown.

**Cause.** etcd holds a watch's events until it has sent `created`, and lets the progress of all watches pass them. A client that resumed from that progress would skip them.

**Fix.** The gate leaves out such progress while a creation is unanswered. etcd too gives none while a watch is behind.

**What remains.** etcd reads the revision for `created` after the watch is registered, so its first event can be at that revision.

**Test.** `member` `TestNoProgressPassesTheEventsOfAWatchThatIsBeingCreated`.
