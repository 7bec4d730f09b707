# A call on its way to the log outlived its login

**Found by** the model that fixed [the same for a queued call](a-queued-call-outlived-its-login.md), as a lead, and shown by a model fixer.

**How it showed.** Three real members were each sent a new password for root at once, all with one token. Two succeeded, though the first had ended that token. So whoever has a stolen token could take the account back, by a call that was sent before the change was answered.

**Cause.** A token was judged by the member that took the call. etcd checks the users' revision as it applies a change of keys, but not for an admin's call, a compaction or an alarm.

**Fix** (`member/loginorder.go`). The token goes to the leader with the proposal, outside the entry. The leader judges it as it hands the entry to Raft, in its own term only, and after a barrier if a login may have begun or ended since the last.
In place of a refused entry it logs one that fails in any etcd, so the caller hears `invalid auth token` at once.

**Dropped.** To judge the entry as it is applied: members of two releases would differ. And to let Raft forward the proposal: a member that is elected while that waits would log it unjudged.

**Cost.** One more commit for the first such change after a change of users. One that meets a change of leader may time out where Raft would have passed it on.
While the leader, or the member that takes the call, is of the first release, the call is applied as before.

**Tests.** `member` `TestNoCallOnItsWayToTheLogOutlivesItsLogin`, which failed within a second without the fix, and `TestEveryEntryThatBeginsOrEndsALoginIsKnown`.
