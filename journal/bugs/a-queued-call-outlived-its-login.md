# A queued call outlived its login

**Found by** a model tester of the clients.

**How it showed.** Sixty new users and a change of root's password were sent with one token. Root's password was changed elsewhere, and the calls went on for 5 s. The last took the account back.

**Cause.** The token was judged before the call queued for a core to hash its password. etcd checks no revision of the users for an admin's call.

**Fix.** After the hash, and just before the entry goes to Raft, the member takes a round and judges the token again.

**Cost.** One more round for each call that sets a password with a token.

A call that was already on its way to the log [has its own fix](a-call-on-its-way-outlived-its-login.md).

**Test.** `member` `TestACallThatWaitsForItsHashEndsWithItsLogin`.
