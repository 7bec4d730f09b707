# A recovery after a rebuild of the ledger awaited no keeper

**Found by** the model that made [an earlier fix](a-rebuild-forgot-a-mirror-that-had-more.md), by reasoning. A model fixer then lost a write by it on real processes.

**How it showed.** Under `mirror: all`, a write reaches two voters. The power fails, the ledger is lost, and one of the two disks undoes the write. `ledger rebuild` reads all three volumes, and neither
of those two keepers. The volume with the write is then lost, and the third voter's machine dies. The cluster was recovered within 4 s, without the write, and its mirror was deleted.

**Cause.** A rebuild records a mirror as attaching. A recovery read and awaited only mirrors in force, and nothing brought one into force once the generation had closed.

**Fix.** A recovery of a generation that went through a rebuild seals and reads its attaching mirrors too, and waits for them as for any other. Such a mirror counts for no member.
If its log is fresher than all the evidence it is the history, which is safe by rule 4, and it stays on record for as long as old mirrors do. The rules of evidence are now version 6.

**The same kind.** A mirror in force that had been read only before its seal ended the wait, though it was not yet evidence. The wait now ends with a sealed testimony, or a fault.

**The first fix failed.** It brought such a mirror into force, and kept the write on real processes. The seeded simulation refused it in five seeds, since no mirror may change its state once its generation has closed.
It would have counted for its member from then on, though that may have stopped waiting for it.

**Wrong guess.** The first case on real processes lost only the one volume, and kept the write without the fix: the other two could start where they were, and a start already waited.

**Cost.** Until its next generation, a cluster that went through a rebuild can wait 25 s for the dead keeper of an attaching mirror, if its recovery needs that volume at rest.

**Tests.** `plan` `TestARecoveryAfterARebuildOfTheLedgerWaitsForAKeeper`, which was an expected failure, and `TestAMirrorThatWasReadBeforeItsSealIsAwaited` fail without the fix.
`TestTheWaitForAKeeperAfterARebuildEnds` and `TestAnUnconfirmedMirrorCompletesNoMajority` bound it. On real processes, with the keeper back after 12 s, the write is kept.
