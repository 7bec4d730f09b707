# A plan knew of no loss, though the archive had later writes

**Found by** a model tester of the backup store.

**How it showed.** After a rebuild of the ledger, a plan that went back to a backup lost "any later writes; none is known". A line below it named the archive, and the file of `plan --blocked` had no such line.

**Cause.** The loss was counted from floors alone, and a rebuild has lost those. The archive was listed afterwards, by the command line.

**Fix.** The operator lists it for a person's look, and counts its revisions past what the override keeps. The count is no part of a plan's ID, and the override's record keeps it.

**Cost.** A look at a blocked cluster lists its archive, once in 15 s at most.

**Tests.** `acceptance` `TestAPlanCountsTheArchiveAsLostAfterARebuildOfTheLedger`, and `evidence` `TestRule10TheArchiveShowsALossThatNoFloorDoes`.
