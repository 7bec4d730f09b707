# A claim leaves the former site's deletion

**Found by** a model tester of new fixes, in 3 of 3 runs.

**How it shows.** A fleet is copied. The original deletes a cluster, and is turned off. The copy claims the store, and backs that cluster up. When its ledger is later rebuilt, the cluster is not listed, though it still answers, and `apply` says that it has created one of that name.

**Cause.** The store's note of the deletion outlives the claim, and a rebuild prefers it to any record.

**Worse,** as the model that fixed it found by reading. If the copy's ledger was rebuilt from its own old disk, the note became the cluster's record, and the copy destroyed its volumes.

**Fix.** The store's word of a deletion, begun or finished, blocks a cluster that still has volumes. `delete` carries it out, and an override keeps the cluster. That also ends [a waiting deletion that a rebuild forgot](a-lost-site-undoes-a-waiting-deletion.md). The store's owner removes the note of a cluster that its ledger keeps, or `restore --all` would pass over it.

**Wrong guesses.** That only volumes which were read need count: the seeded simulation had a cluster forgotten while its machines were silent. And that any volume which the note lists was left behind on purpose: a model tester of the operator's tools deleted a paused cluster, whose backup then stored a record with all its members.

**Not chosen.** Ranking the note and the records by their versions, which two copies of a ledger count apart.

**What remains.** If the store can't be read during the rebuild, nothing shows the order, and a cluster with enough unharmed volumes serves again. To block every cluster then would make each rebuild need the store. `restate` `TestARebuildWithoutTheStoreUndoesNoWaitingDeletion` is the expected failure.

**Cost.** A deletion that a rebuild interrupts takes a second `delete`. Each stored spec costs one listing.

**Tests.** `restate` `TestTheStoresWordOfADeletionOnlyBlocksAClusterThatHasVolumes`, and `acceptance` `TestARebuildBlocksAClusterWhoseDeletionStillWaited`, `TestACopysRebuildKeepsAClusterThatItsOriginalDeleted` and `TestAClaimWithdrawsTheFormerSitesDeletion`.
