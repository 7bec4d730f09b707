# hang-7: a `delete` or a `replace` left no way out

**Found by** a model tester of grey failures.

**How it showed.** A deletion waited for good for volumes that were out of reach, and kept the name. A `replace` of a blocked cluster's survivor was accepted,
and its override then found no voter to seal.

**Cause.** Nothing could give such a volume up. The fence did not count a voter that was marked to leave.

**Fix.** `delete --confirm-stopped` gives those volumes up, and the waiting deletion says so. `replace` exits 3 for a blocked cluster.

**Tests.** `TestADeletionThatWaitsForVolumesSaysHowToEndIt` and `TestASurvivorOfABlockedClusterCannotBeReplaced`.
