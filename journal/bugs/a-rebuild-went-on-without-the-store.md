# A rebuild went on without the store

**Found by** models that reviewed the limits, as three bugs.

**How they showed.** With the store away, a rebuild let a cluster serve if it had read all the volumes that it knew of.

| what only the store knew | what followed |
| --- | --- |
| [A deletion that still waited](a-claim-leaves-the-former-sites-deletion.md) | The cluster served again |
| An override onto machines that [an old list](a-rebuild-with-no-store-reopened-a-generation.md) lacks, and that are off | The replaced majority served again |
| [Whose clients a restored site accepts](a-rebuild-forgets-a-lost-fleets-authority.md) | A member that joined refused them |

**Cause.** Each was left open so that a rebuild would not need the store. That was a guess that the store had nothing to say.

**Fix.** Every cluster is unproved until the store has been read, which replaces four narrower rules. The lost fleet's authority is recalled before any record is proved. A list of machines that the ledger kept is always taken for old, so the test for a lost one is gone.

A survey used to stop reading the store at its first failure, which would now let one unreadable folder block other clusters. It goes on until 32 names have failed.

A deletion that was ordered while the store was down had no trace but the ledger. Machines are now told of it, as they were of a finished one. The word of two blocks the cluster and destroys nothing, since [an attempt to go on with a deletion](a-lost-site-undoes-a-waiting-deletion.md) once destroyed live data. It ends once a rebuilt ledger has kept the cluster.

**Not chosen.** To compare the list's age with the ledger's floors. They rise with every write, and the list changes with few, so it would nearly always look old.

**Cost.** After a rebuild, no cluster is repaired, recovered or restarted until the store is back, or a person claims an empty one. Each serves on while all its voters are in touch. On hosts and Kubernetes, a cluster whose majority is mirrored needs an override if the ledger is lost between its seals and its next generation.

Three tests had waited for a cluster to be healthy with the store away. Two of them are about marking the store, and now wait for the block. The third revives a deleted cluster as its set-up, and now does that with an empty store. The weakened form "a rebuild knows the bound on leases without the store" is gone, since no seed can now give an override before the store is read.

**What remains.** A deletion is lost with the ledger in the moment before the store or the machines hear of it. The cluster then keeps its data.

**Tests.** `restate` `TestARebuildWithoutTheStoreUndoesNoWaitingDeletion`, `TestMachinesThatNothingNamesMayHaveALaterGeneration` and `TestMachinesRememberADeletionThatTheStoreDidNotTake`; `ledger` `TestALostFleetIsRecalledBeforeAnyClusterGoesOn`; `acceptance` `TestARebuildWithoutTheStoreWaitsForItsWordOfADeletion` and `TestAWaitingDeletionOutlivesTheLedgerThoughTheStoreWasDown`. The blows "ledger lost beside a deletion, with the store away" and "ledger lost with its list of machines" each catch a weakened form under rule 16.
