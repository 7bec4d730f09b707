# A joiner on a hung disk was never replaced

**Found by** a model tester of the core. After a hot recovery, the disk of a returning member ended no sync. It stayed `joining` with no successor, and the cluster on two voters.

**Cause.** Nothing timed a rewrite that never returns. A mute member was timed only once its volume held its new ID, and a rewrite counted only once it had failed.

**Fix.** In an open cluster, a joiner whose rewrite has been asked for without a break for a minute is replaced, as one whose rewrite fails is. It gets a second more for each 10 MiB of database. A rewrite waits for no turn at the operator, so a queue can't use that time up.

**An option that lost.** Widening the wait for a mute member would have sent restarts to a volume that is not that member yet, and charged a long rewrite to the process after it.

**Cost.** A sound rewrite that takes longer than that gives way to a full copy. The successor is empty, so its own rewrite is short. The old volume stays until the cluster is whole and compared.

**What remains,** from reading the code. A joiner whose first start hangs in its agent, before any process exists, is not timed. Starts do wait their turn, and the planner can't tell the two apart.

**Tests.** `plan` `TestAJoinerWhoseRewriteNeverEndsIsReplaced` failed first. `TestASlowRewriteIsWaitedFor` guards the other side. In the tester's case the member was replaced after 60 s, in 3 runs of 3.
