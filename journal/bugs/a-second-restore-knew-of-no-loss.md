# A second restore knew of no loss

**Found by** a model tester of the operator's tools. A restore in place soon after another gave up 130 writes of a healthy cluster, and `overrides` said that none was known.

**Cause.** The revision that the cluster had reached came only from the store, which has no era of a restored generation until its first snapshot.

**Fix.** Unless the cluster is blocked, its members' revision counts too. The figure is still a lower bound: it leaves out what the restore gives up from before the last leap.

**Test.** `acceptance` `TestASecondRestoreCountsTheWritesSinceTheFirst`.
