# A rebuild let a late deletion through

**Found by** a model tester of the control plane.

**How it showed.** A `DELETE` was delayed past a later `apply`. The ledger was lost and rebuilt, with the later spec from the volumes. The `DELETE` then arrived, and destroyed the cluster.

**Cause.** The tickets of past orders are only in the ledger. With those gone, any ticket passed for the latest.

**Fix.** A ticket is a revision of the ledger, and each rebuild begins in a new range of revisions. An order that would change something is refused if its ticket is from an earlier range. One that finds its work done still succeeds.

**Cost.** A command that is under way during a rebuild must be given again.

**Test.** `ledger` `TestATicketFromBeforeARebuildChangesNothing`.
