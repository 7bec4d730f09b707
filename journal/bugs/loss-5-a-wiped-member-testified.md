# loss-5: a wiped member counted, or was the source

**Found by** a model tester, with stock etcd's directories.

**How it showed.** A stock member lost its disk and was started again. `inspect` counted it toward a majority with one stale member. A wiped founder with a high
term was even offered as the source, over two intact members.

**Cause.** Such a member writes a new log under its old IDs, and `inspect` judged each log by those IDs and its own soundness.

**Fix.** The directories are [judged against each other](../decisions/stock-directories.md#a-wiped-member). A log with no leader's entry does not count once another has one,
and two histories under one cluster ID block the verdict.

**Tests.** `TestAWipedMemberIsNoWitness`, `TestACopyFromBeforeAVoteForItIsNoWitness` and `TestWipedMembersThatStartedAgainAreAnotherHistory`.
