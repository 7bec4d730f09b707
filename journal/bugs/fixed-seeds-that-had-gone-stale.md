# Fixed seeds that had gone stale

**Found by** a model that re-recorded the weakened rules' seeds, and doubted the ones in tests.

**How it showed.** Two tests replayed seeds that had once broken a promise. Each fix was taken out in turn:

| fix | its fixed seeds | its aimed blow |
| --- | --- | --- |
| [The ledger's floor](../decisions/the-ledgers-floor.md) | Still fail | Fails |
| A release that the record lacks holds it | Pass | Fails |
| A rebuild reads a retired volume again | Pass | Fails |
| A refused start finishes a seal's mark | Pass | Fails |
| [A rebuild voids the lost ledger's calls](a-lost-ledgers-late-delete.md) | Passes | There was none |

**Cause.** Any change to a decision moves the draws, and a seed that passes says nothing of what it reached.

**Fix.** The late delete has a blow of its own, which comes to the case in about half of its runs. `TestALostLedgersLateDeleteSparesAnOverridesSource` fails if none does.
The other fixed seeds are gone: `TestAimedBlows` runs their blows. Each of the five has a weakened form, so `TestEachWeakenedRuleIsCaught` fails once a blow no longer reaches its bug.
