# A damaged segment lifted the block

**Found by** a model tester of the tools.

**How it showed.** A clone's cluster was blocked for lacking 25 writes. The store's last segment had rotted, so the advised restore was refused and marked it. The cluster then opened by itself, without any of the 25.

**Cause.** The block lifted as soon as the store's sound objects ended before the entry that was noted, whatever else the store still had.

**Fix.** Damaged objects count. If anything is left, a sealed copy must show that it has the last of it, by taking the archive on from there. A store that has been doubted must be empty of the cluster.

**Cost.** After a stray object is removed, a cluster stays blocked if no copy in reach goes back to the store's end. An override then keeps all that it has.

**Tests.** `operator` `TestABlockStandsWhileTheStoreShowsAnythingThatTheClusterMayLack`. `TestAClusterThatTheStoreIsAheadOfStopsServing` has the block lift.
