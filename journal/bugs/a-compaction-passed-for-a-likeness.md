# A compaction passed for a likeness

**Found by** a model tester of the comparison at a member's start.

**How it showed.** A copy was made wrong while it was down, and the tenant compacted. It started, and answered with the wrong value for up to 4 s.

**Cause.** Keys have no sum while a compaction deletes some. "Not compared" was taken for "alike", by a backup's vouchers too.

**Fix.** That is no verdict, so the member asks again.

**Cost.** A member that starts into a compaction stays shut until it ends, for 5 s at most. After that it opens uncompared, as it does when no peer answers.

**Test.** `member` `TestAWrongCopyThatStartsIntoACompactionAnswersNobody`.
