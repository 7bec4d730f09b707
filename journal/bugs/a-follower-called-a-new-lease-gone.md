# A follower called a new lease gone

**Found by** a model tester of the core.

**How it showed.** The leader's syncs took 40 ms, and clients sent a burst of large puts. At a follower, a lease that had just been granted got a TTL of 0 or -1, which ends a Go client's session. One that had just been revoked was renewed for its whole TTL. No member had failed.

**Cause.** A follower passes these calls to the leader, which first applies what is committed. It asked etcd how far that is. But Raft hands etcd at most a megabyte of committed entries for each sync, while its messages already carry the whole commit index. So a follower could answer a grant several syncs before the leader's etcd knew of it.

**Fix.** The leader waits for Raft's own commit index, as it does for a poll. That costs each such call one question to Raft.

**The same mistake elsewhere.** The other readers of etcd's commit index were read. They follow a barrier, pace work, or only report it.

**Rerun.** The tester's script had 24 wrong answers in 23 leases. It now has none in 1,823.

**Test.** `member` `TestAFollowerKnowsOfALeaseThatItsSlowLeaderHasYetToApply` failed in four of four runs without the fix.
