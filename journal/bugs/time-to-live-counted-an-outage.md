# `TimeToLive` counted an outage

**Found by** a model tester of [the fix to checkpoints](a-checkpoint-counted-an-outage.md). As the gates reopened after 64 s, a lease of 20 s had -44 s left, which clients take for its end. It then lived on.

**Cause.** The gates open at once, and the leader repays an outage at its next beat. The call read the clock between the two.

**Fix.** The leader answers, its own clients and its followers, only once nothing waits to be repaid. A lease that still exists has no less than zero left, since a renewal may revive it.

**Cost.** The call may wait half a second after an outage or an election.

**Tests.** `TestTheTimeLeftOnALeaseNeverCountsAnOutage`, and `TestALeaseThatIsOverdueShowsNoNegativeTime`, in which a lease waits behind 4,000 others to be revoked.
