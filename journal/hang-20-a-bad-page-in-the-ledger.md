# hang-20: one bad page kept an operator down

**Found by** a model tester of the control plane.

**How it showed.** With one page of its ledger zeroed, an operator panicked at every start, and never rejoined.

**Cause.** The check before a start did not read every page, so etcd met the damage first.

**Fix.** A start [reads the whole file](the-ledgers-floor.md#the-ledgers-own-database). A damaged replica stays out, and rejoins as a learner.

**Test.** `TestAReplicaWithOneAlteredByteIsReplaced` alters a row. No Go test zeroes a ledger's page; a fault script did.
