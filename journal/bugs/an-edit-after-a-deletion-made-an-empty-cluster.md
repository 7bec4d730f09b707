# An edit just after a deletion made an empty cluster

**Found by** a model tester of Kubernetes. It was never released.

**How it showed.** An `EtcdCluster` was edited within a second of `requorum delete`. It moved to a new, empty cluster, and said `Available`.

**Cause.** The edit was reconciled between two passes, and the last pass's list still had the cluster. An apply makes what is missing.

**Fix.** An apply draws its ticket, and then checks in the ledger that the object's cluster is there and is not being deleted. It never replaces a UID in the status.

**Test.** `kubernetes` `TestAnEditJustAfterADeletionMakesNoEmptyCluster`.
