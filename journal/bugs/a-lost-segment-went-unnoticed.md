# The loss of one later segment went unnoticed

**Found by** the model that fixed [an emptied store](an-emptied-store-went-unnoticed.md), as what its fix left.

**How it showed.** With the second of three segments deleted, nothing later could be restored, and the leader's agent reported no gap. So `status` was silent, and no snapshot came early.

**Cause.** The agent asked only for the snapshot and the first segment.

**Fix.** Every 40th round it lists the archive, and checks that the chain from its snapshot reaches its last upload. If not, it reports a gap, or archives a lost last segment again.

**Cost.** One listing for each cluster every 5 minutes or so, which is also how long the loss can go unseen.

**Test.** `agent` `TestTheLossOfOneLaterSegmentIsReported`.
