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

**The proof.** Let revision R write k, and let a Go client then watch k from now.

1. The server must send `created`, or `Watch` never returns. The connection can break just after any message, so let it break after that one. No later message can help.
2. The client's next revision is now that of the header in `created`, or one past the last event in it. It reads nothing else.
3. A caller can ask to see `created`, and the request does not say whether it has. So a revision other than R, or any event, is a wrong answer to such a caller, with no fault at all. A true `created` leaves the client at R.
4. The client now sends a request for k from R. In a second run, its caller cancels the watch during the break, and starts one from R. The server gets the same bytes in both, so whatever it has stored, it answers both alike. The second must get the write, and so the first does.

The one way out is to make R a revision that did not write k, by spending a revision on each such watch. etcd has no entry that does that without writing a key, which a watch of all keys would see. A new kind of entry would make members of earlier releases differ. The fix belongs in the client, which should resume at R + 1.

**What is fixed.** A member that ends a stream itself, as at a planned stop or a loss of quorum, first sends that notice (`member/fromnow.go`). It goes only to a Go client, and only for a watch that would otherwise get the earlier write, so nobody gets a response who would have got none. A relayed watch gets one only at the cutover.

**Tests.** `member` `TestAWatchFromNowThatIsSentAwayGetsNothingFromBefore`. `TestAWatchFromNowThatResumesGetsNothingFromBefore` kills the member, and is expected to fail.
