# An old record of an adoption was believed

**Found by** a model tester of the control plane, and by seed 1161 of `TestSeededAdoptionsWithRebuiltLedgers`.

**How it showed.** After a rebuild from an old disk, an operator lifted the fence of a cluster that had been cut over, or deleted that cluster as a leftover copy. [Doubting the record](../decisions/an-adoption-and-a-rebuilt-ledger.md) mended both. In the seed, a first rebuild lost an abort, the adoption went on and took its votes, and a second brought the finished abort back. Nobody answered for the votes again.

**Cause.** A finished abort was the one record that a rebuild did not doubt. And the doubt ended on the old cluster's word alone if that had a quorum, so a later abort deleted the copy unasked.

**Fix.** Such an abort is taken up again if its copy still exists. A copy that says that it has opened outweighs the record at any stage, and it is asked just before it is deleted.

**Option that lost.** To take up every old abort. The operators would dial addresses that were given up months ago.

**Cost.** After a rebuild, an aborted copy with no quorum stays until a person deletes it. A finished abort has forgotten its credentials, so this helps only where the old cluster needs none.

**Tests.** `adoption` `TestAFinishedAbortIsTakenUpAgainAfterARebuildIfItsCopyIsStillThere`, and `adopter` `TestACopyThatHasOpenedIsNotDiscarded`. 3,000 seeds of each kind pass.
