# A spare member stayed `joining` beside three voters

**Found by** a model developer, from a lead with no recipe.

**How it showed.** On four machines, a drain marked a voter, and the spare machine was then killed. The successor stayed `joining` with no machine, even
after `undrain`. The cluster was never settled, so it freed no retired volume and began no other move.

**Cause.** A mark was withdrawn for lack of room only if its member had been out of reach, and its successor had no volume yet.

**Fix.** So is the mark of a relocation, unless the machine is still drained, and for any new successor that has no machine. The next review that sees room
makes the move again. The mark stays if a person asked for it, or if the voter's removal may be on its way.

**Wrong guess.** The first fix passed its test and did nothing on real processes: there the volume had been made, and only its attachment had failed.

**Choice.** A relocation's mark is known by its destination or its reason. A new field would have missed the marks in stored records.

**Tests.** `plan` `TestAMoveThatFindsNoRoomIsDroppedUnlessItIsStillOwed` and `TestASuccessorWithAVolumeAndNoMachineIsDroppedToo`.
