# wrong-5: slow and hung members were called healthy

**Found by** a model tester who replayed public reports of etcd failures, and one of grey failures.

**How it showed.** A follower that fell ever further behind left its cluster `Healthy`, and failed the reads that reached it. With both followers' disks frozen,
no write succeeded and the cluster counted as writable.

**Cause.** Applying any entry passed for catching up, and naming a leader passed for a quorum.

**Fix.** [Health is progress](../decisions/every-wait-ends.md#progress-not-signs-of-life): a gap must shrink, and the commit index must move. A member that is much slower
than its peers is replaced.

**Tests.** `TestAMemberThatAppliesAndFallsFurtherBehindIsReplaced`, `TestASickFollowerIsReplacedUnlessTheOthersAreToo` and
`TestVotersThatNameALeaderAndCommitNothingAreRecovered`.
