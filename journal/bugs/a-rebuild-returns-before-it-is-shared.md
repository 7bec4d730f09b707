# A rebuild returns before it is shared

**Open,** with no fix tried and no test. Found by a model tester of rebuilds.

**How it shows.** The zone of the operator that rebuilt the ledger died just after the command had exited 0. The other two stayed stopped until it returned. A wait of 1 s was enough to avoid that. No write was lost. In both runs the tenant took no writes meanwhile, which was not traced.

**Cause.** A rebuilt ledger begins with one replica, and the command does not wait for the others to join.

**To try.** To return only once most operators have joined, or else to say that they have not.
