# An operator forgot who was revoked

**Found by** a model tester of the control plane, and one of roles and orders.

**How it showed.** In four ways:

- One operator restarted, and a revoked admin got a client's certificate from it.
- An operator restarted with no quorum. She claimed the store there, and enrolled a gateway.
- She rebuilt the ledger, at an operator whose main port refused her.
- A provisioner's deletions that were waiting for their last backups went through after its revocation.

**Cause.** There were two mechanisms. Agents and members had a file that every port checked. Operators had a check on two of their three ports, made once as a call arrived, against the ledger's cache. That cache is empty until the ledger is loaded, and again whenever it stops.

**Fix.** There is one mechanism. A process's credentials hold the list, in memory and in the file, and every port that they serve checks it. The ledger adds to it before its cache shows anything later, and that closes the caller's connections on the spot. So a call that has waited for the ledger has nobody to answer, and no handler needs a second check.

An order needs more, since a closed connection does not stop a write. It now reads the list with its record, and its write is conditional on the list being the same.

An operator with no list reads the ledger before it does anything for a person. A rebuild can't wait for that, so it asks the machines.

Refusing in the handshake, as agents do, would have replaced "was revoked" with a TLS error. So an operator's ports refuse each call instead, and leave that connection open long enough to say why.

**Left open,** and [fixed later](an-operator-that-was-away-took-a-revoked-admins-orders.md). An operator that was away during the revocation, and is still cut off, goes by its old list. It can give that admin a token, and let her claim the store. Needing a quorum for those would stop a person from repairing a fleet that has none.

**Tests.** `ledger` `TestAnOperatorThatRestartsWithNoQuorumStillKnowsWhoWasRevoked` and `TestARebuildWithNoDiskKeepsTheRevocationsThatMachinesHold`, and `admin` `TestAnOrderThatIsUnderWayEndsWithItsGiversRevocation`.
