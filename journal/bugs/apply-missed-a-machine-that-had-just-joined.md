# `apply` missed a machine that had just joined

**Found by** CI, in `TestANewFleetWhoseStoreIsNotMountedOpensNoEmptyNamesake`.

**How it showed.** Straight after the third `join`, `apply` said that the fleet had only two machines.

**Cause.** `apply` now refuses more members than machines. It counts those that its own operator knows of, which can lag a join at another.

**Fix.** It first reads the ledger's rows linearizably (`orchestrator.JoinedMachines`). A first fix waited up to 3 s for enough machines to show. That still missed a new machine's places and its name in a layout, and delayed every true refusal.

**Cost.** An `apply` that adds members reads the ledger twice more.

**Test.** `hosts` `TestAMachineThatHasJustJoinedAtAnotherOperatorIsCounted`.
