# A restore gave the history that a copy gave up

**Found by** a model tester of the tools.

**How it showed.** A person kept a blocked copy's history with an override. A restore to a revision that the kept cluster had acknowledged exited 0 with its original's keys. `plan` and `overrides` said that no loss was known.

**Cause.** The store has only the original's entries under those revisions, and nothing said that they were another history's.

**Fix.** The store already has a note of the block, and the record with which the override opened. Together they show the revision from which it has the cluster's own history, with no ledger. A restore that ends before that is refused, and the refusal names the cause. Only the store has the original's writes, so `--as` with `--accept-data-loss` still gives them. An override does not open until the note is stored. `plan` and `overrides` name the loss, but can't count it, since nothing shows where the histories parted.

**Not chosen.** Storing the kept history's earlier entries, which would put two histories under the same revisions. Moving the other history aside, which a crash would leave half done, and which earlier releases could not restore.

**Cost.** The refusal also covers the moments before the two parted, and those of a sound cluster that was overridden past a stray object. They can't be restored in place any more. The check follows the replay, since only that gives a time's revision. Each restore takes one more listing. An operator of an earlier release does not refuse. The refusal has since got [a note of its own](a-sound-copy-lost-its-restores.md).

**Test.** `acceptance` `TestAfterAnOverrideOfACopyNoRestoreGivesTheOtherHistoryUnasked`. It replaces an expected failure that took any failed restore for a pass.
