# A replacement across a cut link cost the quorum

**Found by** a model tester of clients' records.

**How it showed.** The link between zones b and c was cut, and the leader in a was replaced. It was removed, the other two could not hear each other, and a forced recovery followed.

**Cause.** Just after the hand-over, the voter across the cut still named the old leader, and so passed for serving. The new leader names a laggard only after a second. The removal went out in that second.

**Fix.** The planner removes a voter that serves only once a majority of the others name the present leader. That is a hint, and misses a link that is cut one way. So the leader also waits until a majority of the remaining voters have acknowledged its barrier.

The first try asked every voter to name that leader. Seed 4 of the chronic faults then never shed a voter, and ended with seven of five.

Not mended: after such a recovery, the cluster stayed on one voter for over 100 s, trying learners across the cut.

**Test.** `plan` `TestAFormerLeaderStaysUntilTheOthersFollowItsHeir`, and `member` `TestALeaderRemovesNoVoterThatItsQuorumNeeds`.
