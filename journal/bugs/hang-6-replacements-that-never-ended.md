# hang-6: a replacement never ended

**Found by** a model tester who replayed public reports of etcd failures, and one of grey failures.

**How it showed.** A learner on a slow disk fell further and further behind, and was waited for. Replacements were sent again and again to a zone that the other
members could not reach.

**Cause.** Any applied entry counted as progress, and nothing remembered where a try had failed.

**Fix.** A learner's gap must shrink. A failed try is [a setback](../decisions/every-wait-ends.md#faults-that-never-heal) for its machine and zone, and the next goes
elsewhere.

**Tests.** `TestAMemberThatAppliesAndFallsFurtherBehindIsReplaced`, `TestAZoneInWhichTwoMembersAiledIsAvoided` and
`TestNewMembersThatKeepFailingAreTriedEverMoreSlowly`.
