# Edits starved a recovery

**Found by** a model tester, with four `prioritize` calls a second beside a slow zone. The first fix covered only the priority and labels.

**How it showed.** A cluster stayed down while its settings changed faster than a look could end.

**Cause.** Any new version of the record voided the look, though a look reads nothing of the spec.

**Fix.** A look stands for a record that differs only in its spec, and the planner decides on that record. If an edit overtakes the write, it decides again from the same look, until that is too old.

**Left as it was.** Any edit still voids the look at a cluster that is unproved or being overridden.

**Tests.** `reconcile` `TestOnlyANewSpecLeavesALookStanding` and `TestAnEditThatOvertakesAWriteCostsARecoveryNoLook`.
