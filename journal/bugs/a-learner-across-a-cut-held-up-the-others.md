# A learner across a cut link held up the others

**Found by** a model tester of clients' records, as [an earlier entry](a-replacement-across-a-cut-link-cost-the-quorum.md) says.

**How it showed.** After a recovery with the link between two zones cut, a cluster stayed on one voter for over 100 s, while a joiner in reach waited.

**Cause.** Learners are added one at a time. One that never heard the leader held that place for the minute that it takes to be given up.

**Fix.** A learner that names no leader is not proposed for a vote. Once no learner has named one for `electionGrace`, the next joiner is added beside them. Giving the learner up sooner would throw away a warm volume for a short cut.

**Tests.** `plan` `TestALearnerThatHearsNoLeaderHoldsUpNoJoiner`, and `seeded` `TestALoneVoterRegrowsBesideACutLink`. The tester's script no longer reaches a recovery, so this was not rerun on real processes.
