# A paused copy served though it was blocked

**Found by** a model tester of the claim.

**How it showed.** A paused copy's machines were cut off during a claim, which blocked their cluster. They came back, and served without the original's writes until the pause ended.

**Cause.** Only the claim itself sealed a paused cluster, since that has no worker.

**Fix.** The loop that watches paused clusters seals each member of such a cluster that a report shows running.

**What remains.** In the tester's case the cluster took 10 writes in the half second before the seal, where it had taken 800. Voters that reach each other renew their own serving leases, so nothing can stop them before an operator reaches one. That holds with no pause too. The claim exits 3 and names the cluster.

**Tests.** `operator` `TestAPausedClusterThatIsBehindIsSealedOnceItsMembersAreHeard`, and for what remains the expected failure `acceptance` `TestAClaimStopsAClusterWhoseAgentsItCannotReach`.
