# An emptied store passed for proof that a name was free

**Found by** a model tester of plain hosts, and left open by [the fix before](a-young-cluster-left-no-trace.md).

**How it showed.** Every operator's disk was lost, the store had been emptied, and all of a cluster's machines were off. The rebuild did not list it, and `apply` made an empty namesake.

**Cause.** Nothing in reach has heard of such a cluster, or of its machines, so no rebuild can find it. The mistake was in `apply`, which took a name that the store lacked for a free one.

**Fix.** A fleet's first store gets one more object, before any cluster opens. Whatever empties the store takes that too. Once the ledger has been rebuilt, `apply` creates nothing without it.
The refusal says to start every machine, which puts the cluster on record, and then to make the file again.

**Left.** Waiting for machines that are known and silent: the list of machines was lost with the ledger. Using the store's own mark: a person makes that again just to get backups going, and it outlives a removal of the folders.

**Cost.** After a rebuild, a fleet whose store was ever emptied or moved needs that file once. One cluster's objects that are deleted by hand still go unnoticed.

**Test.** `TestAClusterThatARebuildMissedWithTheStoreEmptiedGetsNoNamesake`, and `TestAnEmptiedStoreGivesNoNamesakeAfterARebuild` on real processes.
