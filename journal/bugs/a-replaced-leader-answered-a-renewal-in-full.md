# A replaced leader answered a late renewal in full

**Found by** a model tester of the core, who delayed packets into the leader's zone by 3.5 s.

**How it showed.** The cluster was recovered elsewhere within half a second, and its new leader began to count every lease. The old leader's round then succeeded, on an acknowledgement from before the freeze. It answered renewals and a grant with their whole TTL, so three locks had two holders for over a second.

**Cause.** A round shows that the leader had no successor when it began. The TTL was counted from when the leader extended the lease, which was after the round had ended. Early renewals, polled ones, and the second count for a late reply did the same.

**Fix.** The gate keeps the time at which its last successful round began. A successor adds an election's time-out of 1 s to each lease. So every count, on all four paths, is taken to begin at most 1 s after that time, and the rest comes off the TTL in the reply. The time is read before the lease is extended, so it can't come from a later leader than the one that extends it. A member whose last round is too old first tries another, for half a second.

**Not chosen.** A round for each late lease, which would slow a stream of thousands. Also a poll that waits for no entry to be applied, which might ask voters that have been replaced.

**Cost.** While every round takes over 1.5 s, replies name less than the lease's TTL, and take half a second longer. A lease that is shorter than its rounds is then refused.

A model tester of this fix put a follower behind a link with 0.75 to 0.95 s of delay, and renewed eight leases of 5 s there. In three runs 21 of 24 ran out, against 10 of 24 before. The wait for another round probably causes that, since such a link can't finish one in time. To skip the wait while rounds are known to be slow was not tried.

**Test.** `TestALeaderWhoseRoundsAreLateNamesNoTimeThatASuccessorMightNotHonour` failed without the fix, for a renewal and for a grant. The seeded simulation has no TTLs in its replies, so it has no form of this.
