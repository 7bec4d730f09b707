# Stock etcd's wrong answers came through an adoption's relay

**Found by** model testers, in clients' records. They were traced later by reading every kind of call.

**A wrong guess.** We expected calls that the copy answered from its own data. There is none, but for those about its members. Each came from the old cluster, or from the way a relayed stream ended.

| how it showed | cause | fix |
| --- | --- | --- |
| A watch "from now" got a write from before it began | The Go client resumes such a watch at the revision of its creation. A member moved its own on before it ended a stream, but not a relayed one, and a cutover ends them all | Relayed ones are moved on too. A revision that the copy lacks is taken to have written the key |
| A snapshot lacked acknowledged writes. `TimeToLive` and the hashes could too | An old member answers them from what it has applied | They go to a member that has applied an entry since the call began |
| A campaign's winner did not lead. A lock had the same fault | Stock etcd waits for the older keys to go, and does not ask whether the call's own key is still in its place | The relay reads the queue's first key before it answers, and otherwise gives `Aborted` |
| A watch or an `Observe` outlived its user's rights or password | Stock etcd asks only at its creation | Before it sends events, the relay asks an old member that has applied them whether that user may read them |
| After a change of root's password, no watch "from now" began | The relay read the revision only as root | It then reads as the client |

**Options that lost.** The copy could judge rights at no cost, but it lags, and is no longer fed after an abort. A linearizable question would hang behind the fence, and with it the stream's last report of progress.

**Cost,** until the cutover. Each message of events takes one more round trip to the old cluster, and a lock or campaign one more read. `TimeToLive` writes a few empty entries to the old log. A stream whose token has run out ends at its next event, and its client must log in again ([since mended](a-relayed-watch-died-with-its-token.md)).

**What remains.** A member that crashes can't move a watch on, as after the cutover. An old leader that has lost its quorum renews leases until it notices, and one of two calls under one lease can still delete the other's key when it is cancelled. Both are as at the old address.

**Tests.** `member` `TestARelayedWatchFromNowIsMovedOnBeforeItsStreamEnds`. `oldetcd` `TestASnapshotHasEveryAcknowledgedWrite`, `TestALeasesTimeToLiveIsLinearizable`, `TestACallThatHasLostItsPlaceInAQueueDoesNotWin`, `TestARelayedStreamEndsWithItsUsersRights` and `TestAWatchFromNowBeginsAfterRootsPasswordHasChanged`. All failed first.
