# A planned stop ended quiet watches for good

**Found by** a model tester of the clients.

**How it showed.** On a cluster with `compaction: 5s`, a new quota made a standby in `etcdctl elect`, a waiter in `etcdctl lock` and a quiet `etcdctl watch` exit with `required revision has been compacted`. They had missed nothing.

**Cause.** A client resumes from the last revision that it was told, and the member ended its stream with no news of a later one.

**Fix.** A stream notes where each watch would resume. If one of those revisions is compacted when the stream is to end, the member asks etcd for the progress of all, and tells those watches.
The request passes the gate as a client's own does, so [no event can be behind its answer](queued-progress-passed-a-later-watch.md).

**Option that lost.** To tell every watch. A caller that asked for no progress may take any response for a change. One that is told now would otherwise have got a cancellation.

**Wrong guess.** That one request would do. etcd ignores it while any watch of the stream is behind, as a new one is for up to 100 ms. It is repeated every 50 ms.

**Cost.** Such a stream ends up to 0.5 s later. Each watch stream has one more goroutine, and a map entry for each watch.

**What remains.** [The cases with no report](../../docs/reference/etcd.md#when-watches-resume). Stock etcd's code sends none in any case.

**What a model tester of the fix found.** On an idle cluster one report withholds the next: the watch that was told resumes at a revision that is yet to come. Now
each watch is asked by itself when etcd declines to answer for all (`TestAQuietWatchBesideOneThatStartsInTheFutureOutlivesACompaction`). The member asks etcd's stream directly, so a client that has closed its side is told too. And, by reading, that a response for a watch which its client had named -1
passed for the progress of all. That is fixed (`TestAWatchThatIsNamedMinusOneIsNotTakenForTheProgressOfAll`).

**Tests.** `member` `TestAQuietWatchThatIsSentAwayOutlivesACompaction` and `TestOnlyWatchesThatCouldNotResumeAreToldTheLastProgress`.
