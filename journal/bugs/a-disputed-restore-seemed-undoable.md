# A restore of a disputed cluster did not say that it can't be undone

**Found by** a model tester of the operator's tools.

**How it showed.** A restore in place of a `Disputed` cluster ended with no warning. A second one, to the last acknowledged write, exited 3.

**Cause.** A disputed leader archives nothing, so the last seconds are only on the volumes. The command stored a snapshot of one, and the dispute withdrew it, since no other copy vouched for it.

**Fix.** The command gives the warning that the docs promise, which points to `salvage`. To offer that snapshot would be to choose a copy that may be the wrong one.

**Test.** `acceptance` `TestARestoreOfADisputedClusterSaysThatItMayNotBeUndone`.
