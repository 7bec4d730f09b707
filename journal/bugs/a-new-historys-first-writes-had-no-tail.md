# A new history's first writes had no tail

**Found by** a model tester of the operator's tools.

**How it showed.** A cluster was restored in place, took 20 writes, and was blocked before its first segment. They were never archived, and `delete` destroyed them with exit 0. One that was made by `restore --as` was not archived either.

**Cause.** A blocked cluster's last entries were taken on only from the store's last segment or snapshot. Those were of the history that the restore gave up, and had higher indexes. No way on was taken to mean that the store reached that far.

**Fix.** The entry that a history began with is a place to go on from too. [A deletion](a-blocked-cluster-was-deleted-ahead-of-its-store.md) also asks what the store can restore, and no longer whether there is a way on.

**Cost.** Each try lists the snapshots once more.

**Test.** `operator` `TestATailGoesOnFromWhereAHistoryBegan`.
