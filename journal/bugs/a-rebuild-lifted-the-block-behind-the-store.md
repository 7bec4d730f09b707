# A rebuild lifted the block behind the store

**Found by** a model tester of the tools.

**How it showed.** A clone claimed the store, and a cluster that lacked 20 archived writes was blocked. The ledger was then lost and rebuilt. The cluster was recovered with nobody's choice, and gave those writes' revisions to new ones for 19 s.

**Cause.** The block was only in the ledger. A rebuild compared the volumes only with the newest snapshot. It now compares them with the archive's end too, but a copy may have other entries under the same term and index.

**Fix.** The block is noted in the store too, under the installation and the generation, and a rebuild puts it back. The note says nothing against another installation's cluster, or a later generation. If the store has lost the entry meanwhile, the block lifts as any other does.

**Not chosen.** The copy of the record in the store, which does not say whose it is, and which a former owner may overwrite.

**The other order.** A claim before the rebuild exited 0 having compared nothing. It [now exits 3](a-claim-missed-a-new-leader.md), and says to claim again. Until then such a cluster serves for the few seconds that its leader's agent takes to report the other history.

**What remains.** A cluster that can't be compared is not shut until it has been: `TestAClaimShutsAClusterThatItCannotCompare` is the expected failure. To seal it unseen would need a comparison of sealed logs to free the sound ones again, which was not built. And no operator stops a cluster that is paused, or whose members it can't reach.

**Tests.** `restate` `TestARebuildFromNothingFindsTheBlockInTheStore`, and `operator` `TestAClusterIsBlockedThoughItsRecordChangesWhileItIsCompared` for the note.
