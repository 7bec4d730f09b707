# A restore outran the search for a lost cutover

**Found by** a rerun of a model tester's script for [an earlier bug](a-rebuild-lost-an-adoption.md).

**How it showed.** Just after a rebuild from nothing, an adopted cluster was restored in place to before its cutover. It stayed `Blocked` for good in 1 of 6 runs, the only one that had no adoption on record afterwards.

**Cause.** Operators ask the members about a lost cutover once a second. The restore came first, and replaced the only database that knew of it. A rebuild from an old disk has the same gap, until the copy is asked.

**Fix.** A restore in place, an override and a choice of a copy each ask the members first, and put the cutover on record if one knows of it.

**A mistake.** Our first probe read the adoption's status before the restore, and none of its three runs failed.

**Cost.** Each such order reads the ledger twice more. For an imported or adopted cluster that has yet to answer, it waits up to 3 s for silent members.

**What is left.** If no member has answered since the rebuild, nobody tells of the cutover, and a database from before it stays shut. Opening it unasked could give two clusters that take writes. `restore --as` opens it under a new name. The archive might prove the cutover, which we have not tried.

**Test.** `adopter` `TestALostCutoverIsOnRecordBeforeItsClusterGoesBackInTime`, which fails without the fix.
