# A restore that nobody waited for could not be undone whole

**Found by** a model tester of the operator's tools.

**How it showed.** Three busy clusters were restored in place with `--wait 0`. After those restores were undone, 7 acknowledged writes were missing.

**Cause.** Only the command stored the last writes that were given up, after its wait.

**Fix.** Whoever has stored them leaves a note in the store. The cluster's owner does the work if there is none 5 s after the opening. The note saves a copy of the database at each change of owner.

**What remains.** Those writes are stored as one snapshot, so the few revisions before it can't be restored to singly.

**Test.** `acceptance` `TestARestoreThatNobodyWaitedForCanBeUndoneWhole`.
