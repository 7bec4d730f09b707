# A campaign followed the end of its login

**Found by** a model tester of [the fix for other changes](a-call-on-its-way-outlived-its-login.md).

**How it showed.** In 30 of 40 changes of a password, a `Campaign` with the ended token wrote its key after the change, and was answered as the leader. `Lock` has the same code.

**Cause.** Both were left out of the leader's judgement, since they are judged at their turn and must be able to leave their queue. But one with nobody ahead waits for no turn, and was judged only as it arrived.

**Fix.** The leader judges their grant and their claims like any other change. Only the entry that leaves the queue goes without the token.

**Dropped.** The check that a put has just before the log. It refuses a token while auth is off, which these calls have never done.

**Cost.** As for those other changes: with a token, one that meets a change of leader may time out where Raft would have passed it on.

**Test.** `member` `TestNoCampaignFollowsTheEndOfItsLogin`, which failed within a second without the fix. The tester's case now gives 0 of 40.
