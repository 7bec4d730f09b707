# A claim missed a new leader

**Found by** a rehearsal of CI. `TestACopyThatClaimsTheStoreWaitsForAChoiceOfHistory` failed there, and in two of eight more tries.

**How it showed.** `store claim` returned, and a cluster that was behind the store was not yet blocked. Its members had just started.

**Cause.** The comparison asked only a member that the agents' reports called the leader, and those lag an election. This was read from the code and the logs' times.

**Fix.** The reports now say only whom to ask first. Each member says for itself whether it leads. The test is unchanged.
