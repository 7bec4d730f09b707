# Root's later watches were refused

**Found by** a model tester of the clients, first as 176 cancelled watches in a soak.

**How it showed.** The old cluster was adopted with root's password, and a client had root's certificate. After the old cluster's token life, every new watch on that client's stream was cancelled with `invalid auth token`. With JWTs, any change of users did it at once.

**Cause.** The relay logs in once for each such stream. Its check of a refused watch acted only if the client had sent a token, and this client had none to renew.

**Fix.** If a watch is refused for the relay's own login, the stream ends with `Unavailable`. The client resumes its watches on a new one, which gets a new login. That covers a stream that began before auth was enabled too.

**Cost.** The stream's other watches resume, once for each token's life at most. A model tester showed that a quiet one can then end as compacted, if another on that stream begins in the future, since stock etcd then gives no last progress. Its client is told. That stays, as the refusals were worse.

**Rerun.** The tester's script passes with both kinds of token.

**Test.** `oldetcd` `TestAStreamEndsIfTheRelaysOwnTokenIsRefused`, against stock etcd. It failed without the fix.
