# A replacement that waited for room held up retuning

**Found by** a model tester of the commands, by reading.

**How it showed.** A member was marked while there was room, and the room went. Its cluster then never took a new quota, compaction or release, and four such clusters used up all of an operator's turns, which stopped its other drains and retuning.

**Cause.** Optional work needed a settled cluster, and every cluster with a mark counted as one that was being disturbed.

**Fix.** A cluster that has all its voters, and a new member that no machine could take, takes no turn and may be retuned. The mark stays, so the replacement goes on when there is room.

**Tests.** `plan` `TestAReplacementThatWaitsForRoomHoldsUpNoRetuning` and `operator` `TestAReplacementThatWaitsForRoomTakesNoTurn`.
