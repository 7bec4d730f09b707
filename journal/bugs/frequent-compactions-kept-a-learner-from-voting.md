# Frequent compactions kept a learner from voting

**Found by** a model tester of stress and disk faults, with a tenant of 400,000 keys that compacted every 3 s.

**How it showed.** Each successor of a dead member caught up, was never promoted, and was replaced after a minute.

**Cause.** A new member must be compared first, and a comparison had no verdict while either copy was in a compaction.

**Fix.** It is compared by the rows that the compaction will leave (`member/swept.go`). Finding those takes seconds in a large database, and at first the result was dropped if another compaction had been asked for meanwhile. It now stands until that one can have begun.

**Cost.** One pass over the index, on both members.

**Tests.** `member` `TestMembersThatStartDuringALongCompactionAnswerBeforeItEnds`, `sums` `TestTheKeysThatACompactionWillLeaveAreKnownWhileItRuns`.
