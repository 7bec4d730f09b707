# No takeover followed a rebuild with an operator away

**Found by** a model tester of the control plane. The ledger was rebuilt with one operator dead. A second died later, and the third reached every place and could not take over.

**Cause.** A rebuild deletes the heirs, and none was named until every operator had answered. The store waited for the same.

**Fix.** A silent operator that has no seat in the ledger is named with no disk. It can show nobody anything, so it need not be heard from first.

**Cost.** None.

**Test.** `TestALedgerThatWasRebuiltWithAnOperatorAwayIsTakenOver`.
