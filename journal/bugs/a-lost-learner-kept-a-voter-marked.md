# A lost learner kept an undrained voter marked

**Found by** a model tester of [the fix before it](a-spare-member-stayed-joining.md).

**How it showed.** On four machines with regional volumes and 300 values of 1 MB, a machine was drained. While the learner copied, its machine was lost and the first was undrained.
The cluster stayed unsettled until the spare returned. With 4,000 smaller values it settled in 4 s.

**Cause.** A learner that is under 1,000 entries behind has the voter's removal recorded, though it may have no data yet. The voter keeps its mark until the membership moves, and nothing moved it.

**Fix.** The learner that has no machine is removed first. That makes the voter's removal void, and the mark then goes as before.

**Wrong guess.** The first fix dropped the mark once the learner's removal had replaced the voter's on record, when either could still be applied. Now any removal on record keeps it.

**Test.** `plan` `TestALearnerWithNoMachineIsDroppedThoughARemovalIsOnRecord`.
