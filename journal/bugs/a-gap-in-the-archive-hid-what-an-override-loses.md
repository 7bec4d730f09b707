# A gap in the archive hid what an override loses

**Found by** a model tester of the latest changes to the backup store, on real processes.

**How it showed.** The ledger and every volume were lost, and one early segment was damaged or missing. `plan` and `overrides` said "none is known", while later segments showed 51 lost revisions.

**Cause.** The loss was counted from the unbroken chain. What can be restored ends at a gap, but what is lost does not.

**Fix.** It is counted up to the highest revision in any later segment's key, damaged or not. A later generation with more new revisions than entries is left out, since an override leapt there. The count is then too low, and is given as "at least".

**Tests.** `backup` `TestTheArchiveShowsRevisionsPastAGap`, and `evidence` `TestRule10TheArchiveShowsALossThatNoFloorDoes`.
