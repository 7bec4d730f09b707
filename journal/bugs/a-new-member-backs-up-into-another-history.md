# A new member backed up into another history

**Found by** a model tester of new fixes.

**How it showed.** A copy of a fleet claimed a store that had 20 later writes of its original's, and `backup` rightly exited 3. One member was then replaced. `backup` exited 0, and `restore --latest` gave the copy's history, without those 20. It showed in 4 of 4 runs.

**Cause.** `readStoreEnd` compared the store with one member's log, and passed if that log began after the store's end, as a new member's does. Nothing remembered the earlier finding.

**Fix.** A member that can't compare asks the store for two reasons to doubt its last entry (`backup/otherhistory.go`). One is a note, which any member leaves that finds the entry to differ. The other is that no member has noted that it agrees with the store since that was claimed from another installation. A restore or an override in a later generation ends both.

**Wrong guess.** That the note would do alone. A copy can write none before its claim, and its members may all be new by then. The claim alone would miss a fleet that is put back at its own addresses.

A first fix doubted what was older than the claim. A model tester of new fixes broke that twice: the former owner writes for another minute, and a copy of the store has new times.

**What remains.** Such a cluster goes on serving, which `acceptance` `TestAClusterThatTheStoreIsAheadOfStopsServing` shows as an expected failure. To block it on the store's word would let any machine's credential stop every cluster. It would also have answered by then, unless every start waited for the store. A fleet that is put back with no claim is still missed if a member joins and is backed up before any leader has read the store.

**Cost.** Each comparison takes one more listing, or three if the member is too new. After a claim from another installation, a cluster whose members are all too new is not backed up until a person chooses, even if its history is the store's.

**Tests.** `agent` `TestAMemberThatIsTooNewToCompareAddsNothingToAnotherHistory`; `backup` `TestAFindingOfAnotherHistoryStandsUntilARestore` and `TestWhatAFormerOwnerStoredIsInDoubt`.
