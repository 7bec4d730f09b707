# `apply` missed a machine that had just joined

**Found by** CI, in `TestANewFleetWhoseStoreIsNotMountedOpensNoEmptyNamesake`.

**How it showed.** Straight after the third `join`, `apply` said that the fleet had only two machines.

**Cause.** `apply` now refuses more members than machines. It counts those that its own operator knows of, which can lag a join at another.

**Fix.** It waits up to 3 s for enough to show before it refuses. A listing that waits for the ledger would need no timer, and is still to do.

**Test.** `admin` `TestApplyWaitsForAMachineThatHasJustJoined` covers the wait. The race itself was not reproduced.
