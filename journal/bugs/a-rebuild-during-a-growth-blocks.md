# A rebuild of the ledger during a growth by two blocks a sound cluster

**Found by** a model tester of the rebuild of the ledger, in a random run and then 2 times of 2 by script. It is open.

**How it showed.** A cluster grew from 3 to 5. Its two new volumes were still blank when two operators' disks were lost. After `ledger rebuild` it was blocked:
"2 of its volumes are lost or can't be read". It served while its voters ran, was not repaired, and needed an override. No write was lost.
The docs said that a surviving record which accounts for such volumes prevents this, and one listed both as joining.

**Cause.** `classify` counts the blank volume of any member on record as lost. Two lost volumes may be those that a forgotten override opened on (rule 16).
A record excuses only the volumes that it had retired or was done with.

**Why it is open.** The record that is left may be old, so its word that a joiner is fresh proves nothing: the joiner may have voted since, and been emptied.
The voters' logs could show that it never was a member. It would remain to prove that no lost decision used it without them, after another rebuild or a rebuild from the archive.
That was neither proved nor refuted, and no change to the code was tried. A wrong excuse would drop a later generation's writes with no override, which is worse than the block.
`docs/ledger.md` now says what the code does.

**Test.** `restate` `TestARebuildDuringAGrowthByTwoBlocksNothing`, an expected failure. With one blank volume the cluster is not blocked.
