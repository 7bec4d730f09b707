# A member that was behind admitted what auth forbade

**Found by** a model tester of the clients.

**How it showed.** A follower was paused while auth was enabled. Calls that were sent to it afterwards were applied: a Compact with no login, an alarm that shut the cluster as `Disputed`, and a Put with a token from before auth was disabled.

**Cause.** etcd judges a compaction, an alarm and a lease's grant only by the users that the member has applied, and the gate took a round first only for a call with a token.
A change of keys took none, since it names the users' revision. But enabling auth raises no revision.

**Fix.** Every change but one of keys takes a round first, with a token or without. A change of keys with a token is spared it only while this member has auth on (`member/tokens.go`).

**Dropped.** To spare the round while auth is off. A member that is behind can't know that.

**Cost.** A lease's grant or revocation, a Lock and a Campaign take two commits in place of one, also with auth off. Calls at one time share the first.

**Test.** `member` `TestAMemberThatIsBehindAdmitsNoChangeThatAuthForbids`. Without the fix the put, the compaction and the grant all passed.
