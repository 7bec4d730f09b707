# A cluster's own volumes counted as another's after two rebuilds

**Found by** a model tester of the tools.

**How it showed.** The ledger was rebuilt twice, and a cluster then had a hot recovery. Its deletion stayed blocked, since a volume was said to hold the log of another cluster.

**Cause.** A hot recovery keeps etcd's cluster ID, which is a hash of the UID and an earlier generation. The agent tried only the 65,536 generations before the member's own, and a second rebuild leaps to 101,000.

**Fix.** The agent tries every earlier generation. Deletions, uploads, the filling of gaps and the machine's own check share that function. A stock member's random ID looks like a generation in the billions, so above 2^24, which takes 168 rebuilds, the search stays short.

**Left as it is.** The search among deleted clusters for the owner of a foreign log with no manifest goes back 64 generations. A miss there only keeps a volume.

**Cost.** 100,000 more hashes in a check for each rebuild. One stock log in 256 takes up to some seconds to refuse.

**Test.** `TestALogIsItsClustersAfterAnyRebuilds`.
