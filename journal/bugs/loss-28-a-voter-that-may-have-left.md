# loss-28: an override's fence trusted a voter whose removal had committed

**Found by** a model tester who followed leads. A dispute took an eviction back while its removal was in flight. An override sealed that former voter, and two generations took writes.

**Cause.** The fence took a voter with no eviction mark to be in every membership.

**Fix.** Nothing takes the mark back within a generation any more, so the script's trigger is gone. A record written by the release can still be in that state, so the fence also distrusts
a voter whose removal is the proposal on record.

**Test.** `plan` `TestRule11AVoterWhoseRemovalWasProposedIsNoFence`.
