# A denied grant split the members

**Found by** a model tester of the clients, who read the code and then showed it on a fleet.

**How it showed.** A role had two permissions that began at one key. Its user repeated one grant, and was denied. Two members restarted. A transaction with a put, and a read of a range that ends before it begins, was then acknowledged by the third member and denied by the other two. The cluster was disputed.

**Cause.** Before a grant that replaces a permission, each member puts the role's permissions in another order, even if etcd then denies the grant. We believed that the order changes nobody's rights. It does for such a range, since etcd's answer depends on the shape of its interval tree. etcd builds that tree again only after a grant that succeeds, or at a start. So two members with the same rows had different trees.

**Fix.** Whenever that change is made with no help from etcd, etcd reads the rights again: in a member, and where a log is applied outside one. Leaving the row alone would have been plainer, but members of ddde32ba change it, so a mixed cluster's sums would differ. etcd's `Recover` does the reading too, but it writes a field that calls read with no lock.

**Limit.** A running member of an earlier release still keeps its old tree.

**Test.** `member` `TestAfterADeniedGrantAMemberJudgesAsOneThatHasRestarted` failed before the fix. The tester's script now passes.
