# A watch had the wrong cluster's token at a cutover

**Found by** `TestAdoptWithTLSAndAuth`, now and then.

**How it showed.** A watch of etcd's Go client ended with `invalid auth token`.

**Cause.** That client logs in, and then opens its stream, and takes a refused watch as final. Reading found two ways for a cutover to come in between. The old cluster's token reaches a member that has opened. Or a new token reaches a member that has yet to apply the opening, which passes it to the old cluster. Two runs with 13 watching clients on a quiet machine showed neither, so each has a test that forces it. Which of them the failed runs met is not known.

**Fix.** For five minutes after it sees the opening, a member ends a stream whose token it did not sign with `Unavailable`, after which the client logs in again. And a member makes a round before it passes a stream on, as it did for a login.

**Cost.** A relayed stream begins a round later, and needs the copy's quorum. A client with a fixed token learns five minutes late that it is void.

**Tests.** `member` `TestAStreamWithTheOldClustersTokenIsToldToTryAgain` and `TestAMemberThatMayHaveMissedTheCutoverPassesNoStreamOn`.
