# A volume that had moved was called empty (loss-35)

**Found by** a model tester of the scheduler's faults.

**How it showed.** The scheduler detached a volume, and crashed before it replied. The old machine said that it was not mounted. After 4 s it was `empty`, its
member was evicted, and the sound volume was deleted.

**Cause.** The 4 s allowed for a late listing, but ran on when no listing came at all. And an agent called a volume that it did not have `empty`, which is a finding about data.

**Fix.** The 4 s count only while listings keep coming that still put the volume there. A volume that is not mounted is `out-of-reach`,
to the planner and in every answer of an agent.

**Wrong guess.** One listing asked for after the 4 s seemed enough. But a scheduler that has just come back lists the old machine until it has finished the move, and the volume was still deleted.

**Tests.** `TestAVolumeIsNotGivenUpOnAListingFromBeforeItLeft`. The tests that expected `empty` of such a volume now expect `out-of-reach`.
