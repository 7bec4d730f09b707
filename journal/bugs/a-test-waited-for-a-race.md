# A test waited for a race

**Found by** CI, which refused 1293a7e4. `TestABlockedClustersLastWritesAreArchived` and `TestTheLastWritesBeforeAnOverrideAreArchived` each polled for three minutes in their set-up. Every rehearsal had passed them.

**How it showed.** The leader's commit was 1829 and both followers' 1828, in a cluster that had taken two writes.

**Cause.** The test was wrong. It polled `explain` until every member's commit equalled the highest. But `explain` proves a quorum by committing an entry at the leader, after it has asked the followers. So each poll moved the goal, and one could pass only if both followers answered later than the leader committed. On a quiet fleet 150 of 150 polls showed the followers one behind.

**A wrong guess.** At first I blamed a slow host. It is the other way round: the rehearsals ran beside other work, whose delays made the race easy to win. A test must be tried on a quiet machine as well as a busy one.

**Fix.** The set-up takes the commit index once, after the last write, and waits until every member has reached it. That is the state that it always meant. It also pauses the cluster while it kills two machines, since a gap of 3 s between the kills would have let the operator replace the first member, and the cluster would never have blocked. No assertion of the tests themselves changed.
