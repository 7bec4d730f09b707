# A volume that had moved was called empty (loss-35)

**Found by** a model tester of the scheduler's faults.

**How it showed.** The scheduler detached a volume, and crashed before it replied. The old machine said that it was not mounted. After 4 s it was `empty`, its
member was evicted, and the sound volume was deleted.

**Cause.** The 4 s allowed for a late listing, but ran on when no listing came at all. And an agent called a volume that it did not have `empty`, which is a finding about data.

**Fix.** It takes a listing that was asked for after those 4 s, from a scheduler that has answered for 4 s with no break, and that still puts the volume there. A volume that is not mounted is `out-of-reach`,
to the planner and in every answer of an agent.

**Wrong guess.** One listing asked for after the 4 s seemed enough. But a scheduler that has just come back lists the old machine until it has finished the move, and the volume was still deleted.

**A bug of the first fix.** It took any listing over 4 s old for a break. But an operator holds listings back for 10 s while a recovery is in a hurry, so a cluster that had lost two
volumes' directories stayed `Recovering` for good. `TestUpLeavesABlockedFleetRunningAndSaysSo` found that. The inventory now says when the scheduler itself failed or was late.

**Tests.** `TestAVolumeIsNotGivenUpOnAListingFromBeforeItLeft`, `TestAnUnmountedVolumeIsGivenUpThoughRecoveriesHoldListingsBack`. The tests that expected `empty` of such a volume now expect `out-of-reach`.
