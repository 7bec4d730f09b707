# Members were not renewed with no ledger

**Found by** a model tester of roles and orders.

**How it showed.** On plain hosts, the only operator had a new disk and no ledger. It renewed the machines' certificates and no member's, and a running cluster then refused its clients.

**Cause.** It signs for a member only if it knows that the agent has the volume, and on hosts that comes from the ledger.

**Fix.** An agent that is refused shows the member's present certificate. An operator that has never read the ledger gives that a new life, for the same key and names. Taking the agent's word for the volume would have let any machine speak for any cluster. A certificate that has run out is not extended.

**Test.** `pki` `TestOnlyAMembersValidCertificateIsExtended`, and `leasing` `TestAMemberIsRenewedByItsCertificateIfNoOperatorKnowsItsVolume`.
