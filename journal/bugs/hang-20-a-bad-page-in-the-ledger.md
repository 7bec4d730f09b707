# hang-20: one bad page kept an operator down

**Found by** a model tester of the control plane.

**How it showed.** With one page of its ledger zeroed, an operator panicked at every start, and never rejoined.

**Cause.** The check before a start did not read every page, so etcd met the damage first.

**Fix.** A start [reads the whole file](../decisions/the-ledgers-floor.md#the-ledgers-own-database). A damaged replica stays out, and rejoins as a learner.

**Tests.** `TestAReplicaWithAZeroedPageIsReplaced` and `TestAReplicaWithOneAlteredByteIsReplaced`. With a single record the first passed without the fix, so it
zeroes a page among many.
