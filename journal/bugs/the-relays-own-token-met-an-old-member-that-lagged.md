# The relay's own token met an old member that lagged

**Found by** a model tester of adoption.

**How it showed.** The old cluster was adopted with root's password. Before the cutover, 7 of 150 watches with root's certificate ended for good with `invalid auth token`, though the client had no token.

**Cause.** [The fix for clients' tokens](a-new-token-met-an-old-member-that-lagged.md) missed the relay's own. etcd's client logs in again inside each new stream, and sends the stream to the next member.

**Fix.** For a stream, the relay logs in first, and passes that token on as it would a client's.

**Option that lost.** Picking the member in an interceptor, after the client's own login. All streams share that token, so another's login could replace it meanwhile.

**Cost.** Until the cutover, each such stream writes a few empty entries to the old log.

**Test.** `oldetcd` `TestTheRelaysOwnTokenIsGoodAtAnOldMemberThatLags`, which failed first.
