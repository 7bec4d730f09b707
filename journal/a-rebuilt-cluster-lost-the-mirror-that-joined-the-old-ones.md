# A rebuilt cluster lost the mirror that joined the old ones

**Found by** a model tester of fixes. It is left from [an earlier fix](a-rebuilt-cluster-had-no-base.md), and is still open.

**How it showed.** With the store taking no uploads, a cluster was rebuilt from the archive. Its source was replaced, or the keeper of the source's mirror paused for 3 s. It then lost every volume again,
and was blocked as `no-base`. The old mirrors ended at entry 29, and the new ones began at 39 or later. `salvage` prints the writes.

**Cause.** Joiners take a snapshot, so only the source's first mirror reaches back to the old ones. Its successor begins at the members' floors, and the mirror of a member that has left is dropped.

**Why it is not fixed.** A successor could be told to begin earlier, but that does nothing once the source is replaced, since no other member has those entries. That takes keeping a released mirror
as a piece of a tail that is no evidence. The record has no such state, and the change reaches rules 12 and 14. It was weighed and not written.

**Test.** `TestARebuiltClusterKeepsAMirrorThatJoinsTheOldOnes` is the expected failure, for the keeper's case.
