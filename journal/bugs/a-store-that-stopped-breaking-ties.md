# A store that stopped breaking ties was no place at all

**Found by** a model tester of the control plane. The S3 server was replaced by one with no conditional writes. The smaller of two zones then died, and the ledger answered nothing, though it needed no takeover.

**Cause.** The ledger never took back its record that the store can be sealed, so every write there failed.

**Fix.** It takes that back in two steps. To do so at once would let the unsealed store hold that very change, while a survivor counted on its seal. So the ledger first names no heir, and goes on once two other places have that.

**Cost.** There is no takeover for a beat or two. If a zone is already away when the store changes, the ledger waits for it.

**Tests.** `TestAStoreThatStopsBreakingTiesStaysAPlace`, and a staged race in the seeds with its weakened rule.
