# wrong-2: `audit` failed a sound cluster after a rebuild

**Found by** a model reviewer of the ledger's recovery.

**How it showed.** `audit` exited 1 with "it has no certificate" until the cluster's next generation. If older certificates had survived, it then failed that one for good, for the gap before it.

**Cause.** It could not tell a certificate that went with the ledger from one that was never written.

**Fix.** A rebuild leaves its leap in the record. A generation that it took from the volumes is listed with the kind `lost`, is not counted as checked, and fails nothing. Any other gap still exits 1.

**Tried and left.** Certificates in each volume's copy of the record would save only the last one, and not for a generation that was being opened.

**Tests.** `TestAuditTellsACertificateThatARebuildLostFromOneThatIsMissing`, and `TestAFleetOnPlainHostsOutlivesItsLedger` on real processes.
