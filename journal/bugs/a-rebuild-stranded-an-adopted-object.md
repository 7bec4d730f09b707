# A rebuild stranded an adopted object

**Found by** a model tester of the clients.

**How it showed.** An `EtcdCluster` was adopted, and the ledger was rebuilt. Deleted under `Retain` and created again from the same manifest, it got no Secret: "a cluster can be adopted only under a new name". No data was lost.

**Cause.** The operators take a start for a repeat only if it names the source on record, and a rebuild forgets that.

**Fix.** The controller labels the cluster with a digest of the source's first address. It applies the spec again after a rebuild, so the label lasts. A new object with the same digest takes the cluster over.

**Not chosen.** To accept any source once the stage is `Adopted` would tell the owner of another etcd that its data had moved.

**Test.** `TestOnlyTheSameManifestTakesAnAdoptedClusterOver`, and the tester's case.

**What remains.** There is no label if an earlier controller last applied the spec, or if a tenant's object has all 14 labels of its own: with the namespace's two, that is all that earlier operators take. An object in the fleet's namespace at first left room for those two as well, for no reason. The refusal then stands until `adopt` is taken out of the spec.
