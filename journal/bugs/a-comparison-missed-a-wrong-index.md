# A full comparison missed a wrong index, or never ended

**Found by** a model tester, whose `diff` hung after one bit of a key was flipped in a member's memory.

**How it showed.** The manual said that etcd's index of keys is compared every 6 hours. With one name changed in it, the comparison passed. After a compaction it ran for ever, and so did the list of keys that `diff` reads.

**Cause.** Both read rows, which have the right name whatever the index says. The rows since the last compaction were not reached through the index at all. Each page began after the last row's name, so an index that had that row under a later name gave it again without end.

**Fix.** Each key that they read is also looked up by its name, and must come after the one before. Otherwise the member exits, as for any damage, and its next start makes a new index. A `diff` that meets this fails, and can be run again.

**Cost.** One lookup in memory for each row of a full comparison. It was not timed.

**What remains.** [The time until that comparison](a-wrong-index-answers.md).

**Tests.** `TestAFullComparisonFindsAWrongIndex` and `TestAListOfKeysByAWrongIndexEnds` failed without the fix. `TestASoundIndexPassesWhateverOneRevisionDidToAKey` guards against a false alarm.
