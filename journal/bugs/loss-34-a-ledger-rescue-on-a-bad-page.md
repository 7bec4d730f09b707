# loss-34: `ledger rescue` built on a damaged disk

**Found by** a model tester of the control plane.

**How it showed.** The rescue chose a disk with a bad page, sealed the two sound ones and exited 0. The ledger could not start, and only a rebuild was left.

**Cause.** It did not read the whole database before it chose.

**Fix.** Every row of each disk is checked first, and a damaged one is no source. The rebuild's part of this bug has
[its own entry](loss-34-a-rebuild-and-fresher-disks.md).

**Test.** `TestAlteredRecordsAreNeitherRescuedNorRebuiltFrom`, which alters a row and not a page.
