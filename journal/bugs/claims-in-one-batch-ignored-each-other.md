# Claims in one batch ignored each other

**Found by** a rehearsal of CI, in which `TestImportsAtOnceShareTheBytesThatAreLeft` failed once under the race detector.

**How it showed.** Five imports were sent at once to a fleet with room for one, and two were taken. Calls of `apply` could pass the fleet's places for volumes in the same way.

**Cause.** [A claim of room](apply-took-more-than-the-fleet-could-hold.md) counts those with a lower version. The ledger writes concurrent changes as one transaction, so two claims can have the same version, and neither counted the other.

**Fix.** Claims of one version are ordered by their keys. The other uses of a row's version compare it with that of the same key, or read all rows after one.

**Test.** `ledger` `TestOneOfTwoClaimsInABatchLeavesRoomForTheOther` writes two claims in one transaction. It failed without the fix. The test that found it is unchanged. On starved cores it failed in 2 of 360 runs without the fix, and in none of 360 with it.
