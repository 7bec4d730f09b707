# An old copy of the ledger, and a majority of holders

**Found by** the seeded simulation, and admitted in [the window's entry](the-window-in-the-ledgers-floor.md). A copy passed for current if the machines that remember what it lacks were away. [Counting places](../decisions/places.md) has since closed that.

**The attempt.** A decision took effect only once a majority of the holders had its floor, and a ledger that had started was confirmed only by a majority. Any two majorities meet.
In the test, the opening that the copy would lack was then refused. But `TestAThirdPlaceForAnOperatorKeepsTheLedger`, which loses one of two zones, failed: half of the holders are gone, so no cluster
recovered, and even reads of the record timed out. In three zones, a dead zone and two more holders would stop every recovery in the fleet. It was not whole, either: a change of holders would need a majority of the old ones too,
so none that are gone for good could be replaced. It was not kept.

**Why no rule can notice every copy, and still recover from the loss of either zone.** Take the two halves of a site, A and B, each with clusters whose majority of evidence it holds.

1. While B is away the ledger must decide for A's clusters. Only the replicas and A can remember that.
2. All replicas are put back from before it. B returns, and A goes away.
3. The ledger and B now hold exactly what they would if the replicas had only been restarted and A had died, with step 1 left out. In that case the ledger must decide for B's clusters.

So it must also do so as a copy. This shows that a copy can't always be *noticed*. It does not show that a write must be lost: a cluster's own volumes and mirrors usually hold its record.
To close that, a release would have to be noted by a majority of its own cluster before it took effect. That changes the mirrors' protocol, and was not tried.
