# A large new mirror stalled its member, again and again

**Found by** a model tester of the fix in [a long tail filled no mirror](a-long-tail-filled-no-mirror.md), which covered only lone voters. With one follower lost and 500 MB written since, the leader's keeper died. The leader got a new
mirror every 2 to 3 s for 68 s, and 13 of 46 puts failed in a cluster that had its quorum. No write was lost.

**Cause.** A new mirror reaches back to the other members' floors, and its member waited for it from the moment that this was sent. After 1 s the planner released it as a stall, and the next began from the same place.

**Fix.** A new mirror that lacks over 16 MiB takes that first, while its member goes on. It is not aligned by that, so it is no evidence. It is then aligned as usual, with what has come since. The planner gives any
mirror that holds nobody up the time that its bytes may take. Giving every voter the lone voter's patience was rejected: it would have made one long stall of many short ones.

The tester's script now has the mirror in force after one try, and no put fails.

**Tests.** `TestANewMirrorThatLacksMuchStallsNothingWhileItTakesThat` and `TestAVoterAmongOthersKeepsAFillingMirrorOnlyWhileItIsNotHeldUp`.
