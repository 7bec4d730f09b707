# `report` named a loss that did not happen

**Found by** a model tester of overrides.

**How it showed.** A fresher volume returned while an override waited, and nothing was lost. `report` said that at least 12 revisions were, while `overrides` knew of none.

**Cause.** A certificate has the override as it was planned. `overrides` works out what became of it, and `report` did not.

**Fix.** Both use `evidence.CarriedOut`.

**Test.** `review` `TestAnOutageNamesNoLossThatAReturningVolumeAverted`.
