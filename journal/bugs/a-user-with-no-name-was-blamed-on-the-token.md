# A user with no name was blamed on the token

**Found by** a model tester of [the leader's judgement of tokens](a-call-on-its-way-outlived-its-login.md).

**How it showed.** With a good token, `etcdctl user add ""` tried 100 times and ended with `invalid auth token`.

**Cause.** The leader's refusal comes back as `user name is empty`, and each such error was taken for one. etcd also gives it to that call.

**Fix.** That call keeps etcd's error. It changes nothing, whatever its token.

**Test.** `member` `TestAUserWithNoNameIsNotBlamedOnTheToken`, which failed without the fix.
