# A relayed watch died with its token

**Found by** a model tester of the clients. [The check of a stream's rights](stock-answers-came-through-the-relay.md) caused it, and ddde32ba does not have it.

**How it showed.** During an adoption, a watch at the new address was quiet for longer than its token's idle time. Its next event ended it as compacted, while a watch at the old address got that event. The tester also suspected that under JWT a change to any user cancels watches. It did, in two ways.

| cause | fix |
| --- | --- |
| The check is made under the stream's token, which an open stream does not keep alive | The relay asks as root for the revision of the old cluster's users, before it opens the stream and again when the token is refused as invalid. If the two agree, nothing has changed, and the stream goes on |
| A stream that had to end reported no progress, so a quiet watch resumed from a compacted revision | It parts as at a cutover. Events become reports of progress, and none of those passes the first event that was withheld |
| Under JWT, a second change overtook the client's new login. The old cluster refused its watches, which the Go client takes as final | Such a refusal ends the stream, and the client logs in again. One that still has the same token after 10 s gets the refusal |
| The relay's own client offered a void token 100 times, so each check took seconds | Calls under a caller's token are made once. Locks and campaigns now find a member that knows the token as other calls do |

**A wrong guess.** The last cause was taken for a test that hung. It had only run 30 times, at 15 s each.

**Option that lost.** The copy's revision of the users would save the first question. But the copy lags, and if it differed from the old cluster, the two could agree by chance.

**Cost,** until the cutover. A watch or `Observe` with a token opens a round later, and writes one more empty entry to the old log. Once its token has run out, its events wait for such an entry, which the streams of one member share.

**What remains.** A stream still ends at its next event if any user or role has changed and its token is void, which under JWT follows from the change. It also ends if the token is void and root's password is wrong, or the old cluster has no quorum. etcd's Go client resumes, and others get `Unavailable`.

**Tests.** `oldetcd` `TestARelayedStreamOutlivesItsTokenWhileTheUsersStand`, `TestWatchesAreToldTheirProgressUpToAWithheldEvent` and `TestAWatchWhoseLoginWasOvertakenIsNotCancelled` fail without the fixes. `TestAStreamFromBeforeAuthWasOnDoesNotOutliveItsToken`, `TestNoProgressFollowsAFragment` and `TestAClientThatDoesNotLogInAgainIsToldThatItsTokenIsOld` guard the new code. On real processes, a watch got 1 of 301 events while roles were added under JWT, and now gets all.
