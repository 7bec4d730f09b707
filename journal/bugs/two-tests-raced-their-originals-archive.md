# Two tests raced their original's archive

**Found by** a model that repeated tests on a starved host, in one run of ten of `TestAClaimWithdrawsTheFormerSitesDeletion`.

**How it showed.** After the claim the cluster was blocked for lacking the store's last entry, and the note of its deletion stayed. That waits for a person's choice.

**Cause.** The test was wrong. It copies a fleet, starts the original, and deletes the cluster there. A new leader's log is archived after about 2 s, so a slow deletion left the store ahead of the copy, whose block is right. `TestAClusterThatServedInALaterOnesPlaceTakesNoWrites` has the same set-up, and needs its copy to serve.

**Fix.** Both remove what the original has archived since the copy was made, which leaves the store as a quick run does. No wait or assertion has changed. `TestACopysRebuildKeepsAClusterThatItsOriginalDeleted` shares that set-up. It passed with the store ahead too, and no longer meets that case by chance.

**Test.** With the original left to run for 6 s before its deletion, both failed without the change, and passed twice with it.

**Seen on the way.** The ledger's `TestASecondRebuildThatHearsNoFloorUsesNoGenerationOfTheFirst` lost its connection in mid-rebuild once, with the race detector and on heavily shared cores. One bed then needs about 0.3 cores, and eight run at once. This is not mended.
