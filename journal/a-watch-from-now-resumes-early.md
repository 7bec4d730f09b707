# A watch "from now" resumes one revision early

**Found by** a model tester of unusual requests. It is still open.

**How it showed.** After `put k`, `del k` and `etcdctl watch k`, the members were killed and restarted. The watch printed the deletion, though nobody had written since it began.

**Cause.** It is in etcd's Go client. With no start revision and no event yet, it resumes at the revision in the `created` reply, and not after it. The member is then asked for exactly that revision, and answers rightly.

**Weighed, and not built.** A higher revision in `created` would be false to every other client. A progress notice after it moves the client on, but is handed to callers who asked for none, and is false if the watch is behind.

**Test.** `member` `TestAWatchFromNowThatResumesGetsNothingFromBefore`, which is expected to fail.
