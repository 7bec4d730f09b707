# `audit` failed the first recovery after a rebuild

**Found by** a model tester of [the first fix](wrong-2-audit-after-a-rebuild.md), on plain hosts.

**How it showed.** An operator's disk went back by one recovery, and the ledger was rebuilt. `audit` passed until the cluster's next generation, and then exited 1 for good, for the gap before it.

**Cause.** It excused the gap only while the record held the rebuild's leap, which that very certificate clears. The test had left it set.

**Fix.** The certificate's own leap shows the rebuild. A gap before any other certificate still fails.

**Test.** `TestAuditTellsACertificateThatARebuildLostFromOneThatIsMissing`, now with the record as a decision leaves it.
