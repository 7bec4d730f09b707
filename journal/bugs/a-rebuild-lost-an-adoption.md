# A rebuild that lost an adoption left its cluster shut

**Found by** a model tester of suspected losses, and a model tester of adoption.

**How it showed.** The ledger was lost while the fleet had half of the old cluster's votes. Neither cluster took writes, and `list` said `Healthy`. And a cluster that was restored to before its cutover, after a rebuild, answered nobody for good.

**Cause.** Only the ledger had the adoption. It alone gave votes back, and opened a database that had its note again.

**Fix.** An operator asks the members of each cluster that began from a stock snapshot and has no adoption on record. If their database has opened, that is put on record. If it follows, their memory says where the old cluster is, and the adoption is resumed in doubt, as `adopt start` would.

**Option that lost.** A field in the cluster's record, which volumes keep. An operator of the last release would stop at it after a rollback.

**Cost.** One call for each imported cluster, when an operator starts. Members have no peer keys, and forget the address when they restart. In those cases a person must still repeat `adopt start`, and only the operator's log says so.

**Tests.** `adopter` `TestACutoverThatTheLedgerLostIsPutBackOnRecord`, and `TestAdoptionsOnPlainHostsOutliveTheLedger`.
