# A rebuild returned before it was shared

**Found by** a model tester of rebuilds.

**How it showed.** The zone of the operator that rebuilt the ledger died just after the command had exited 0. The other two stayed stopped until it returned, and so nothing was recovered. No write was lost.

**Cause.** A rebuilt ledger begins with one replica, and the command did not wait for the others to join.

**Fix.** The call returns once each operator that has answered since it began votes, and is named as an heir in a record that two places hold. The command names the operators that still lack the ledger.

**Not chosen.** To fail if one has not joined. The rebuild stands by then, and a failure would invite another.

**Cost.** A rebuild takes one or two seconds longer, and 30 s longer if an operator answers and can't join.

**Tests.** `ledger` `TestARebuiltLedgerOutlivesItsOperatorAsSoonAsTheRebuildReturns` and `TestARebuildNamesTheOperatorsThatAreAway`.
