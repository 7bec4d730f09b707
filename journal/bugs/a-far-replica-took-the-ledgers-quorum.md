# A far replica took the ledger's quorum

**Found by** an outside check. With two operators left, and a round trip of over a second between them, the ledger did not answer for up to a minute.

**Cause.** No leader lasts over such a link, so one operator takes the ledger over. The other then rejoined and was promoted, which cost the quorum again.

**Fix.** A learner asks for its vote only after a read that took less than an election may.

**Cost.** A far or starved replica stays a learner. It can still take the ledger over. The first takeover still comes only after five seconds with no leader.

**Test.** `TestAReplicaThatIsTooFarForAnElectionGetsNoVote`.
