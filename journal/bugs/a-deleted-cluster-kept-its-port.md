# On plain hosts a deleted cluster kept its port

**Found by** reading, and listed as a known issue.

**How it showed.** After 20,000 names, deleted or not, no new cluster got a stable address.

**Cause.** No row is ever deleted, and a port's was never written again. A gateway also kept each listener for its first cluster, and gave back to the ledger any name that its routes had lost.

**Fix.** Once no port is free, one is taken from a name that has neither a record nor a volume. Not sooner, so that old clients meet a stranger as late as can be. A gateway's listener passes to the new
cluster, and it gives back only a port that nobody holds.

**Tests.** `TestADeletedClustersPortIsGivenOutOnceNoOtherIsLeft` and `TestAnAddressPassesToAnotherCluster`.
