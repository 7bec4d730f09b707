# The compactor ran before the start

**Found by** a model tester of the core, in runs with random partitions.

**How it showed.** A member with `compaction` set panicked while it waited at boot for its mirror. After five panics it was replaced.

**Cause.** etcd starts its compactor when the server is made, and what that proposes through exists only once it has started. A member may wait between the two for longer than the period.

**Fix.** The compactor is paused at once, in members and the ledger alike. etcd resumes it on the leader.

**Test.** `member` `TestAMemberThatWaitsAtItsBootDoesNotCompact`.
