# A new token met an old member that lagged

**Found by** `TestAdoptWithTLSAndAuth`, which failed once in CI, and then in 2 of 19 runs on one overloaded core.

**How it showed.** Before a cutover, a Go client's watch at the new address ended for good with `invalid auth token`. A loop that only opened watches lost 78 of 5,573 so.

**Cause.** The client logs in for each stream. The relay sent the login to one old member, and the stream to the next. Stock etcd waits for the entry that a token names, but that is the one before the login's own, so a member that is one entry behind refuses it.

**A wrong guess.** We first looked for a race with the opening. No new member had logged a refusal.

**Fix.** A stream with a token goes to an old member that has applied an entry since the stream began. A single call whose token is refused is put again to such a member. The same loop then lost none of 1,078.

**A mistake.** At first any failure of such an entry failed the call, so one old member with no leader would have failed nearly all. It is now passed over.

**Cost.** Until the cutover, each such stream writes a few empty entries to the old log before it opens. The loop took 37 ms for each watch where it had taken 7 ms, on a host whose load varied.

**Tests.** `oldetcd` `TestANewTokenIsGoodAtAnOldMemberThatLags`, which failed first, and `TestAnOldMemberWithNoLeaderFailsNoSnapshot`.
