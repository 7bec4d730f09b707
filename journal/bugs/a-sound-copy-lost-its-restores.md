# A sound copy lost its restores

**Found by** a model tester of the claim.

**How it showed.** A claim shut a sound copy's cluster, which had lost two machines. The survivor's log freed it. After an ordinary override, every restore to an earlier moment was refused as of another history.

**Cause.** [That refusal](a-restore-gave-the-history-that-a-copy-gave-up.md) went by the note of a block, which outlives the block.

**Fix.** It goes by a note of its own, `.parted-GENERATION`, which is stored just before an override opens. The record from before the override says whether the block still stood. If a rebuild has lost that record, the block's note stands in.

**Not chosen.** Deleting the block's note when the block ends. A store may refuse deletions.

**Cost.** An override takes up to three more listings. One that an operator of an earlier release opened leaves no note, so nothing is refused after it.

**Test.** `operator` `TestAnOverrideDisownsTheStoresHistoryUnlessThatIsKnownToBeTheClusters`.
