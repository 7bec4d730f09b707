# One agent's hung disk kept a recovered cluster on one voter

**Found by** a model tester of the core. After a hot recovery both other members rejoined as learners, and the syncs of one's agent hung. Neither learner was promoted or replaced in three minutes.

**Cause.** The second voter must be mirrored first (rule 15). The agent saves a mirror's note before it tells its member, so the member never heard of it, and only the member's word can make a mirror count as broken. No proposal was on record, so the wait for a promotion was not timed. The same learner was picked in every pass. A learner whose agent was dead had the same effect.

**Fix.** A lone voter's learner that has not heard of its mirror, or whose agent is out of reach, counts as stalled. After 5 s the next learner gets its turn, and after a minute it is replaced. Rule 15 is as it was.

**An option that lost.** Timing the whole wait for cover would replace sound learners, one after another, while keepers fail or none has room.

**Cost.** If its agent is away for over a minute, a lone voter's only learner is copied anew. Its volume stays until the cluster is whole and compared.

**What remains.** Once there are two voters, the learner is promoted with no mirror, as it always was if the other came first. From reading the code: a learner that hears the leader and reaches no keeper tries one keeper after another, and keeps its turn.

**Tests.** `plan` `TestALearnerThatTakesNoMirrorHoldsUpNoOther` and `TestALearnerThatTakesNoMirrorIsReplaced` failed first. `TestALearnerIsNotReplacedForWantOfAKeeper` guards the other side. The tester's case had three voters after 10 s, in 3 runs of 3.
