# A blocked cluster was deleted ahead of its store

**Found by** the model that fixed [what a rebuild forgot of a deletion](a-rebuild-forgot-what-a-deletion-owed.md), as the same mistake.

**How it showed.** In the code. If a cluster loses two of three volumes while the store is away, only the survivor has its last writes, and `delete` checked nothing.

**Cause.** A blocked cluster's last entries are archived in the background, and a deletion ended those tries.

**Fix.** The order first archives all that the plan guarantees, and is refused if that fails, unless `--no-backup` is given.

**Not chosen.** To owe the last writes, which needs a majority. Most blocked clusters would then wait for `--no-backup`.

**Cost.** Such a cluster can't be deleted while the store is down, but with `--no-backup` from this release's command. An adoption's copy that is blocked waits too.

**Test.** `admin` `TestABlockedClusterIsNotDeletedAheadOfItsStore`. The case also passed twice on real processes, but a stall can take the survivor out of the plan, so that is no test.

## The rest of it

**How it showed.** That fix checked nothing if the plan named no survivor's entry, as in a dispute or after a rebuild that read too little. Even with a survivor it ignored the silent copies, and the survivor's entries past the last one known to be committed. Either may hold acknowledged writes. An unproved cluster with two silent volumes was deleted with exit 0. A model tester of the operator's tools then lost a survivor's writes in three more ways: the store had the last segment and no base for it, the archive was off, or [the history had only just begun](a-new-historys-first-writes-had-no-tail.md).

**Fix.** One rule for every blocked cluster. The operator takes a look, and archives what is known to be committed. It then refuses unless each copy was read, is empty or is gone, and the store can restore the last entry of any. An unproved record passes only if the rebuild read everything. The first fix had stopped for fear of refusing a cluster with no data left, but the scheduler does say which volumes are gone.

**Not checked.** A cluster that never opened and an inherited record have no data. An aborted adoption's copy has only the old cluster's writes, so it no longer waits for the store. If the store shows a finished deletion, its history has ended. The Kubernetes controller already insisted on a last backup.

**Cost.** Most blocked clusters now need `--no-backup`, or an override first: a leader that loses its followers usually appends an entry that it can't commit. Commands of earlier releases don't pass that flag on with a first order, and the HTTP API has none, so those need this release's command.

**A hole in it.** A model tester of the fix lost every operator's disk and every volume, with the keepers off. The rebuilt ledger had never heard of those machines, and took their mirrors for gone with them, so the deletion destroyed the only copy of 20 writes. Such a mirror of an unproved cluster now counts as unread (`plan` `TestAMirrorOnAMachineThatARebuildForgotMayHoldWrites`, which failed first).

**Too strict at first.** The rule also refused `--confirm-stopped`, which is documented to free the name and leave silent volumes be, and a test of that was given `--no-backup` to pass. That flag would also skip what can be stored. With the person's word and a silent copy, the deletion now needs only what is known to be committed, or all that was read if nothing is. The test is as it was.

**Then too lax.** A model tester of that change showed that a silent mirror is destroyed on its return, and may alone have the last writes. So a silent mirror refuses the deletion again, except on an unproved record. That can list mirrors which went long ago, and my first try failed the test of `--confirm-stopped` for them.

**Volumes that returned.** The same tester brought the silent volumes back in the seconds before the record had gone. They were destroyed, with 20 writes that the store lacked. So were an unproved cluster's silent mirrors, whenever they returned. The order had been judged on what could be read, but was recorded as an order to destroy everything.

The record now lists the copies that the order covers, and the planner destroys no other. The ledger keeps a note of the limit once the record has gone, until `erase`. Two other ways lost. Owing the last writes would keep the name for as long as the volumes are away, which is what the flag is there to end. Comparing each returning log with the store's end would destroy a few more stale copies, but the outcome would depend on the second in which a machine came back, and a keeper's question would wait for the store. The cost is that a stale copy stays too, and that such a deletion ends only once the store has its last record (`plan` `TestADeletionLeavesTheCopiesThatItCouldNotReadThoughTheyReturn`, `operator` `TestAMirrorThatReturnsAfterAPartialDeletionStaysUntilTheBackupsAreErased`, `acceptance` `TestVolumesThatReturnDuringAConfirmedDeletionKeepTheirWrites`).

**Tests.** `operator` `TestADeletionWaitsForTheLastWritesThoughThePlanNamesNoSurvivor`, which was the expected failure; `plan` `TestABlockedClusterMayHoldWritesInAnyCopyThatIsNotGoneOrEmpty`; `admin` `TestARecordWithNoDataOfItsOwnIsDeletedWithoutTheStore` and `TestAnAbortedAdoptionsCopyIsDeletedWithoutTheStore`; `acceptance` `TestAnUnprovedClustersLastWritesAreArchived` and `TestABlockedClusterWithNoCopyLeftIsDeleted`.
