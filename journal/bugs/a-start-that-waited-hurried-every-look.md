# A start that waited hurried every look

**Found by** a model tester of [the wait for a keeper](a-late-keepers-mirror-was-released-unread.md).

**How it showed.** A follower crashed as its keeper died. The other two served, but `explain` said that they had yet to elect a leader, and nothing was repaired for 30 s.
If the follower had already found its mirror ahead, that never ended.

**Cause.** A stalled voter and an overdue keeper make a look skip the proof of a quorum, so that the release comes sooner. A start is released only by that proof.

**Fix.** The agent's hint says whether a stalled member has yet to boot, and such a member hurries nothing. An operator of the release skips the new field.

**Test.** `operator` `TestAStartThatWaitsForAnOverdueKeeperEndsNoProof`.
