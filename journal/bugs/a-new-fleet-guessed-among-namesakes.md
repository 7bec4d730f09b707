# A new fleet guessed among namesakes

**Found by** model testers of backups, of the backup store, and of suspected losses.

**How it showed.** On a shared store, each of these exited 0:

- `restore --all` gave a lost cluster the data of another fleet's namesake.
- After a rehearsal under the same name, it passed over the lost cluster, and `apply` opened that empty.
- After a second lost site, it brought back a deleted cluster, as of the first.
- It made a second writable copy of a running cluster that was idle.
- The `erase` that `delete` printed removed the backups of another fleet's running cluster.

**Cause.** The store did not say which cluster had taken which one's place, or that one had stopped. Each caller guessed: by the newest snapshot's time, by any deletion under the name, by ten quiet seconds, or by its own ledger alone.

**Fix.** A restore notes its new UID beside the old one, with the old one's last entry. That counts once the successor has opened, and only while the old one has not been written since. A deletion declines only the UID that it stood for. If several are left, the name is held under a UID that is a hash of theirs, and a person chooses. `restore --all` names each cluster that it passes over, and needs `--confirm-stopped`. So does `erase`, unless the store shows a deletion or a successor. `delete` prints an `erase` for each predecessor too.

That also ended a failure of `TestNothingReturnsOfTwoNamesakesThatWereBothDeleted` in every other run. A rebuilt ledger has no revision for a deletion that only machines remember, and a revision of zero had passed for no deletion. `cli` `TestADeletionThatOnlyTheLedgerKnowsFreesTheName` shows it.

**A second cause.** The rehearsal still hid the lost cluster in two runs of ten. The ledger infers that a cluster was deleted if a later one of its name was, and it compared the tickets of two fleets to say which was later. It now leaves out another fleet's. `restate` `TestADeletionReplacesNoNamesakeOfAnotherFleet` shows it.

**Dropped.** Fields in the ledger's record, which stop older operators.

**Cost.** A site that release ddde32ba has restored asks which UID to take when it is lost again, unless the old ones were erased. To use a deleted name again, the store must be in reach.

**Tests.** `backup` `TestASuccessorEndsAClusterOnceItOpensUnlessThatWritesOn` and `TestARestoreByAnEarlierReleaseLeavesItsPredecessorInDoubt`, and `acceptance` `TestAPersonChoosesBetweenTwoFleetsNamesakes` and `TestOneCommandRestoresALostSite`.
