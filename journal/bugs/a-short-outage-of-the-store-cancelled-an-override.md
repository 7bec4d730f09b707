# A short outage of the store cancelled an override

**Found by** a model tester of [the fix](two-rebuilds-shared-a-number.md) that caused it.

**How it showed.** After a rebuild, an override was accepted. While it waited out the lease, the store was away for 9 s, and it lapsed. A cluster whose volumes all returned during such an outage also stayed blocked until its end.

**Cause.** Each survey asked the store for the rebuild's number again. One failure made the store count as unread, which changed the plan.

**Fix.** The number stands once it is taken, as the rest of what a survey has read of the store does.

**What remains.** Both are kept in the memory of the ledger's leader, so a new leader must read the store again.

**Test.** `ledger` `TestARebuildsNumberStandsWhileTheStoreIsAway` covers the rule. Only the tester's two cases cover its use.
