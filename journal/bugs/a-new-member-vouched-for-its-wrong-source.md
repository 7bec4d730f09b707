# A new member vouched for its wrong source

**Found by** a model tester of the core.

**How it showed.** A leader applied one write wrongly, and a follower was replaced just then. The leader refused reads at first. Once the new member voted, it served the wrong value for over 2 s, beside a right voter.

**Cause.** A reply needs the match of any other voter. The new one had been filled from the leader, and compared only with it.

**Fix.** A leader promotes a learner only if their marks don't differ, and another voter has matched its own. So the voters never gain a copy that only one of them had.

**Not chosen.** Comparing at once when a mark differs. That would only narrow the case.

**Cost.** One more call, and at most one more round trip, for each promotion but a lone voter's.

**What remains.** A voter that is so far behind that it takes a wrong leader's snapshot matches it too, until the next comparison. That snapshot can't wait for a match, since its receiver may be needed for the quorum. [A later fix](a-voter-vouched-for-the-snapshots-sender.md) found a way.

**Test.** `TestNoCopyOfAWrongCopyGetsAVote` failed in both of its cases without the fix.
