# wrong-18: a recovery dropped a `replace`

**Found by** a model tester who checked a record of clients' requests against the promises. [A test's intermittent failure](../decisions/intermittent-failures.md) showed it
too.

**How it showed.** `replace` exited 0, the cluster then went through a recovery, and the member stayed for good.

**Cause.** A new generation cleared every mark of eviction, a person's included.

**Fix.** The person's order outlasts the recovery, and is carried out once the cluster is whole.

**Test.** `TestAReplacementThatARecoveryDroppedGoesOnOnceTheClusterIsWhole`.
