# `Observe` ended without a word, and a waiter was told that its live lease had expired

**Found by** a model tester of the clients, and traced by another. Stock etcd has both.

**How it showed.** At a compaction, or for a user with no permission, `Observe` ended with status OK. And when a second call with the same lease timed out, the first got `session is expired` at its turn.

**Cause.** etcd's `Observe` drops every error. The second call took the shared key away, and a missing key was taken for a dead lease.

**Fix.** `Observe` ends with the denial, or else with `Unavailable`. A waiter whose key is gone and whose lease lives gets `Aborted`, and is told so.

**Undone.** It first queued again. The same tester showed that a call whose cancellation was late then took the lock after its client had unlocked and left.

**Tests.** `member` `TestObserveSaysWhyItEnds` and `TestAWaiterWhoseKeyAnotherCallTookIsToldSo`.
