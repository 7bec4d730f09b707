# A pause held a start beside a dead keeper

**Found by** a model tester of [the wait for a keeper](a-late-keepers-mirror-was-released-unread.md).

**How it showed.** During a pause a follower crashed as its keeper died. It stayed down while the other two served, so the loss of one more voter shut the cluster.

**Cause.** `plan.Unstall` tends the mirrors as if there were no quorum, so that it makes none. That also hid the quorum from the release.

**Fix.** The release asks for itself whether a quorum was proved. With none the start waits until the pause ends, since only a recovery could safely do without the mirror.

**Test.** `plan` `TestInAPauseAStartIsReleasedOnlyByAProvedQuorum`.
