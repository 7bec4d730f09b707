# A member that applied nothing ran for ever

**Found by** a model tester of the clients, through [a deadlock](an-early-commit-deadlocked-a-member.md) that stopped members' appliers and left Raft running.

**How it showed.** With all three stuck, the operator waited "for them to commit in time" for the 240 s that the test lasted.

**Cause.** Such a member answers its agent, so it is never taken for hung. Its commit index rises with each look, so the cluster is not barren. And no copy is quicker, so it does not crawl.

**Fix.** A member *stands still* if it has committed entries and applies none for 60 s, plus time for its size. If all do, one is restarted. Restarting all was the first idea, and is worse: an entry that only
takes that long would be begun again for ever.

The first rerun, on a build with the deadlock put back, showed a second case. Two followers were stuck in a fleet with no room for successors, and were still so after 4 minutes. So one that stands still is also restarted once another voter has
applied its entries. Two such runs then healed after 66 and 84 s. No rerun was seen to have all three stuck, so that case rests on its unit test.

**Test.** `plan` `TestOneVoterIsRestartedWhenAllCommitAndNoneApplies` and `TestAMemberThatStandsStillIsRestartedOnceAnotherIsPastIt`.
