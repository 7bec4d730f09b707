# wrong-6: commands hid a lost ledger, and ignored settings

**Found by** a model that tried the product as a new user, and one that tested on separate machines.

**How it showed.** With two zones, `whatif` promised a recovery from a loss that stopped the whole fleet. `status` then exited 0, and `report` gave 0.9 s for
minutes of outage. `apply` answered "unchanged" to settings that it can't change, and `overrides` showed a loss for an override that never ran.

**Cause.** The forecast left the operators out. An outage was timed from an operator's first look. `apply` compared only the clusters, and an override's record
had no outcome.

**Fix.** `whatif` counts the ledger's replicas and the wardens, and `status` exits 1 with no ledger. [Agents time outages](../decisions/what-report-knows.md). `apply`
refuses what it can't change, and each override says what became of it.

**Tests.** `TestTwoZonesLoseTheirLedgerAndEveryCommandSaysSo`, `TestWhatTheAgentsTimedWidensAnOutageOrIsOneOfItsOwn`, `TestApplyIgnoresNothingSilently` and
`TestOverridesSayWhatBecameOfThem`.
