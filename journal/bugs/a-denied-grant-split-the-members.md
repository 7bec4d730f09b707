# A denied grant split the members

**Found by** a model tester of the clients, who read the code and then showed it on a fleet.

**How it showed.** A role had two permissions that began at one key. Its user repeated one grant, and was denied. Two members restarted. A transaction with a put, and a read of a range that ends before it begins, was then acknowledged by the third member and denied by the other two. The cluster was disputed.

**Cause.** Before a grant that replaces a permission, each member puts the role's permissions in another order, even if etcd then denies the grant. We believed that the order changes nobody's rights. It does for such a range, since etcd's answer depends on the shape of its interval tree. etcd builds that tree again only after a grant that succeeds, or at a start. So two members with the same rows had different trees.

**A fix that was undone.** We first had etcd read the rights again after a denied grant. A second model tester showed that this made a new member disagree with those of ddde32ba, with no restart at all. It would also have changed how their logs replay. Leaving the row alone is no better, since they change it, and the sums would differ.

**Fix.** A member turns such a range into an empty one before it proposes the transaction. That has the same keys, and etcd's verdict on it does not depend on the tree. Nothing changes in how an entry is applied.

**Limit.** A member of an earlier release still proposes such a range as it is.

**Test.** `member` `TestAfterADeniedGrantAMemberJudgesAsOneThatHasRestarted` failed before the fix. The tester's script now passes.
