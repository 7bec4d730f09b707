# loss-3: a rebuild reopened a fenced generation, or forgot a cluster

**Found by** a model reviewer of the ledger's recovery.

**How it showed.** An override's volumes were lost together with the ledger. The rebuild found the old majority, which served stale values again. A cluster of
which only backups were left was not listed at all, and `apply` made it anew, empty.

**Cause.** The rebuild looked only at volumes that it could read. It consulted neither the backup store nor the volumes that were known to be lost.

**Fix.** It reads the store first, and blocks a cluster if a later generation may have existed or only backups remain. See
[what a rebuild may assume](../decisions/what-a-rebuild-may-assume.md).

**Tests.** `TestWhatIsMissingIsNotTakenForAbsent`, `TestAClusterThatMayHaveALaterGenerationStaysBlocked` and `TestOnlyThisClustersBackupsCount`.
