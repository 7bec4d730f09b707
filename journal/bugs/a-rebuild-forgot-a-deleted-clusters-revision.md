# After a rebuild, a new cluster of a deleted name began at revision 1

**Found by** a model tester of backups and deletion.

**How it showed.** A cluster was deleted at revision 21, every operator's disk was lost, and the ledger was rebuilt. `apply` made its namesake at revision 1, so an old client's watch was not told to list again.

**Cause.** Only the ledger kept a deleted cluster's revision. Only an import also asked the store, and only for backups.

**Fix.** A ledger that was ever rebuilt asks the store for each cluster that it creates. The record that a deletion leaves there counts too, since a cluster may have had no backup.

**Tried and left.** The rebuild could note each deleted cluster again. But the store may be down then, as it was in one of the tester's runs.

**Cost.** After a rebuild, `apply` creates nothing while the store can't be read. On plain hosts that was so already.

**Tests.** `admin` `TestANamesakeBeginsPastADeletedClusterThatARebuildForgot`, and the end of `acceptance` `TestNothingReturnsOfTwoNamesakesThatWereBothDeleted`.
