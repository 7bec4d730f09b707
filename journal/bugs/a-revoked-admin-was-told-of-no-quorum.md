# A revoked admin was told that the ledger had no quorum

**Found by** a model tester, and listed in the known issues.

**How it showed.** `ledger status` said so of a sound ledger, and pointed to its rescue.

**Cause.** A replica that refused the caller counted as silent.

**Fix.** If no replica shows a leader and one has refused the certificate, it exits 3 and says that the state is unknown. That covers an expired certificate too.

**Tests.** `cli` `TestARevokedPersonIsNotToldThatTheLedgerIsDown`.
