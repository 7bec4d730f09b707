# A learner of the ledger kept a dead leader for good

**Found by** a model that ran `TestReplicasThatRanOnAfterATakeoverGoOnFromTheirDeadSuccessorsWrites` on a starved core, after that had failed once in CI with no log.

**How it shows.** After a takeover the ledger has one voter, and the others rejoin as learners. If that voter dies before they are promoted, nobody takes the ledger over, and nothing is logged, until an operator restarts.
In the test, starvation caused a needless takeover during the set-up, and kept the learners from being promoted.

**Cause.** A takeover began only once Raft knew of no leader. A learner never campaigns, so it never forgets one.

**Fix.** A learner has a leader only while some replica answers that it leads. The holders must still have fallen quiet.

**Test.** `TestALearnerTakesOverFromALoneVoterThatDies`.

**Cost.** None. A leader that falls silent, and refuses no call, is missed only after the exchange's 5 s.

**Not the only way to fail.** With 12 to 24 copies on one core and a jammed disk, the test also ran out of its minute in the set-up, and while learners waited for a read of under 400 ms. Nothing shows which failure CI had.
