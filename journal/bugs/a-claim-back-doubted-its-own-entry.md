# A claim back doubted its own entry

**Found by** the fixer of [a claim back that sealed a sound cluster](a-claim-back-sealed-a-sound-cluster.md), as what that left.

**How it showed.** If every member had joined since the store's last entry, a sound cluster was blocked when its installation claimed the store back. A restore in its place then gave up the later writes, and `overrides` said that none was known to be lost.

**Cause.** Only a log could show whose the last entry was. And a blocked cluster's loss was counted from the store alone, which here has the other history.

**Fix.** Each segment and snapshot names the installation that stored it, in a field that earlier releases pass over. An installation does not doubt its own. The loss counts the revisions that the members have beyond the restored one.

**Not chosen.** Comparing times, since a former owner writes on after a claim. Taking the lack of another installation's note of agreement for proof, since those notes may fail and the last release writes none.

**What remains.** A sound copy is still blocked if its original stored the last entry and no member's log reaches back to it. So is an original whose last entry an earlier release stored. No log is left to compare then, and an override keeps every write. Comparing the store's replayed rows with the members' was weighed, and not built: it fails once that revision is compacted, and shows nothing of users or leases. A restore in place stores no snapshot of what it gives up, since that would put two histories under the same revisions. `salvage` has those writes.

**Tests.** `agent` `TestANewMemberGoesOnFromWhatItsOwnInstallationStored`, `backup` `TestWhatAnInstallationStoredItselfIsNotInDoubtAfterAClaimBack` and `cli` `TestARestoreCountsWhatItGivesUpOfABlockedCopy`. `TestANewMemberOfASoundCopyGoesOnFromWhatItsOriginalStored` is the expected failure.
