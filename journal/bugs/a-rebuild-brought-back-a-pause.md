# A rebuild brought back a pause

**Found by** a run of the independent fault scripts. One that pauses a cluster and then loses the ledger failed in 3 of 7 runs: its override was recorded, and never carried out.

**Cause.** A copy of the record goes with each backup and volume. When the first backup fell just after the pause, the rebuild took the pause from that copy. No copy is made when a pause ends, so one that
was lifted could return in the same way, and hold up every recovery for up to a week. A newer copy also dropped a pause that the ledger's own remains had. The first guess was a slow machine; the operators' logs showed no look at all after the override.

**Fix.** A rebuilt record has a pause only from what is left of the ledger, as `docs/ledger.md` says.

**Test.** `TestOnlyTheLedgerSaysWhetherAClusterIsPaused`.
