# What an adoption told, and what it did not

**Found by** a model tester of adoption, and one of access.

**How it showed.** A viewer's `adopt status` named a tenant's key. A password in a refused URL was logged. `events` had nothing of a start or a cutover.

**Cause.** A failure's words went to every caller, and the URL was logged before it was checked. An order wrote only the adoption's record.

**Fix.** Only an admin gets those words, and an `EtcdCluster`'s status leaves out what differs. A URL with a login or a query is refused without being repeated. Each order writes its event.

[A later fix](four-gaps-of-an-adoption.md) covers the ledger's files and the operator's log.

**Tests.** `adopter` `TestAViewerIsNotShownWhatDiffers` and `TestARefusedURLsPasswordIsNotRepeated`, and `TestAbortAndAFileOfAdoptions`.
