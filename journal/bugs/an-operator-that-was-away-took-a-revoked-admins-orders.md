# An operator that was away took a revoked admin's orders

**Found by** the author of [an earlier fix](an-operator-forgot-who-was-revoked.md), which left it open.

**How it showed.** On plain hosts, one operator was cut off, and an admin was then revoked. At that operator she claimed the store and drew a token. Also, a member whose agent was frozen went on serving a revoked client, on its voters' leases.

**Cause.** Most orders read the ledger, and so the list. The few that did not went by the operator's own copy, however old. And only its agent told a member.

**Fix.** Before any call of an admin, a provisioner or a token that a viewer may not make, the operator reads the ledger. A new call gets that check unless it is declared harmless, as the reading of settings and of the list of backups is.

A ledger may be waiting for its store, so a claim can't depend on it. With no ledger, a claim takes the lists of most operators, and of the machines in reach. `revoke` now also tells the members on each machine whose agent has not saved the list.

**Wrong guesses.** The first form asked the operators and machines for every call that the ledger was slow to answer. Under load that would have made a thousand calls of each one. We also took a member with a dead agent to stop with its lease, but its voters renew that.

**Cost.** Each such call takes one more read of the ledger. With no ledger, `token` and the `join` of a gateway fail. So does `store claim`, unless most operators answer and run this release. The ledger must then be rebuilt first.

**Left open.** `ledger rebuild` must work at one operator, so it goes by that one's list and by the machines in reach. If all of those missed the revocation, nothing there knows of it: it sees the same as in a fleet that has lost the rest for good. `ledger` `TestAnAdminCannotRebuildWhereNobodyHasHeardOfTheirRevocation` is the expected failure. A member whose agent is dead is told only while `revoke` runs.

**Tests.** `admin` `TestAnOperatorThatIsCutOffGivesNoAccessAndTakesNoOrder` and `TestAMemberWhoseAgentIsDeadIsToldOfARevocation` failed without the fixes, as did the case above. `ledger` `TestWithNoLedgerMostOperatorsMustSayThatAPersonIsNotRevoked`.
