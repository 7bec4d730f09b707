# `up` waited out a pause

**Found by** a model tester of the operator's tools.

**How it showed.** After `pause`, `down` and `up`, the command waited 169 s, and said only that the cluster was Recovering.

**Cause.** `up` knew that a blocked or disputed cluster waits for a person, but not that a paused one does.

**Fix.** It asks what is paused, stops after 15 s as for a block, and names the pause and the command that ends it. It still exits with 3, since the cluster does not serve.

**Test.** `sim` `TestUpNamesAPauseAndDoesNotWaitItOut`.
