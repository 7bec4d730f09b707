# A queued call outlived its login

**Found by** a model tester of the clients.

**How it showed.** Sixty new users and a change of root's password were sent with one token. Root's password was changed elsewhere, and the calls went on for 5 s. The last took the account back.

**Cause.** The token was judged before the call queued for a core to hash its password. etcd checks no revision of the users for an admin's call.

**Fix.** After the hash, and just before the entry goes to Raft, the member takes a round and judges the token again.

**Cost.** One more round for each call that sets a password with a token.

**Left, as in stock etcd.** A call that is already on its way to the log is applied. To judge it as it is applied was dropped: members of two releases would differ.

**Test.** `member` `TestACallThatWaitsForItsHashEndsWithItsLogin`.
