# A paused cluster's outage had no start

**Found by** a model tester of the operator's tools.

**How it showed.** `report` listed a paused and blocked cluster with no time. Once it could have recovered, and only the pause held it down, it was not listed at all.

**Cause.** Only a worker put that time on record, and a paused cluster has none.

**Fix.** The loop that notes paused clusters' blocks also notes when they went down, and the outage when they serve again. `report` lists any cluster with such a time.

**Test.** `TestAPauseOfTheFleetHidesNeitherItselfNorABlockedCluster`.
