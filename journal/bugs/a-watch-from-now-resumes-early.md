# A watch "from now" resumes one revision early

**Found by** a model tester of unusual requests. It is still open for a member that crashes or a connection that breaks.

**How it showed.** After `put k`, `del k` and `etcdctl watch k`, the members were killed and restarted. The watch printed the deletion, though nobody had written since it began.

**Cause.** It is in etcd's Go client. With no start revision and no event yet, it resumes at the revision in the `created` reply, and not after it. The member is then asked for exactly that revision, and answers rightly.

**Why no server can fix it.** The resumed request has the same bytes as a new watch at that revision, which must get the write, so the answer can't differ. That leaves moving the client on
beforehand. `serveSubstream` (`client/v3/watch.go`) takes its next revision from three things only:

| what moves it | outcome |
| --- | --- |
| A higher revision in `created` | Built. The test passes, but whoever resumes after that revision loses an event. That includes Go programs that read it, such as `etcd grpc-proxy`, so it can't be done for Go clients alone |
| A progress notice after `created` | Built. The client hands it to callers who asked for none, and three tests that read a watch's first reply failed |
| A made-up event in `created` | Not built. A caller that asked for `created` would be shown it |

Naming the start revision at the gate changes none of these. A repeated event is the smallest harm of the four.

A notice that waits for a quiet moment has the second row's harm. A caller that puts a key, watches it, and reads the first event of the first response would fail with no fault at all, and a crash within that moment would still show the bug.

**What is fixed.** A member that ends a stream itself, as at a planned stop or a loss of quorum, first sends that notice (`member/fromnow.go`). It goes only to a Go client, and only for a watch that would otherwise get the earlier write, so nobody gets a response who would have got none. A relayed watch gets one only at the cutover.

**Tests.** `member` `TestAWatchFromNowThatIsSentAwayGetsNothingFromBefore`. `TestAWatchFromNowThatResumesGetsNothingFromBefore` kills the member, and is expected to fail.
