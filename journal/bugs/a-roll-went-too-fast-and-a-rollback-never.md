# A roll went too fast for a full cluster, and a rollback never began

**Found by** a model tester of Kubernetes and the API.

**How it showed.** An upgrade evicted the next machine while a full cluster had 2 of 3 voters. After a rollback, two crashing pods were never replaced.

**Cause.** The state `Full` hides `Degraded`. And Kubernetes evicts an unready pod only while its budget is met, which two of them prevent.

**Fix.** A full cluster that lacks a voter holds the roll. An outdated pod whose containers don't run is labelled out of its budget once its eviction is refused. An operator's is deleted, for which the controller had the right already.

**Wrong guess.** That this was all. On a real API server the first pod was then replaced, and could not rejoin while the second crashed, which in turn waited for it. A pod that has never worked no longer waits for one that runs.

**Option that lost.** `unhealthyPodEvictionPolicy: AlwaysAllow` would let a drain take a pod that runs and has yet to rejoin.

**Tests.** `kubernetes` `TestARollWaitsForAFullClustersVoter` and `TestAnOverspentBudgetKeepsOnlyThePodsThatRun`.
