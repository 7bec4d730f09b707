# Queued progress passed a later watch's history

**Found by** a model tester of the clients. Stock etcd has both faults.

**How it showed.** A stream with a backlog asked for progress, and then created a watch from an old revision. It got `created`, the progress, and only then the old events. When its member was killed in between,
etcd's Go client resumed after the progress, and never got them: 8 of 8. Also, about one new watch in some thousands got its first event without the previous value that it had asked for.

**Cause.** etcd judges progress at the request and queues it behind events, while `created` goes by another channel. [The first fix](progress-passed-a-new-watchs-events.md) held progress back only until `created` had left.
And etcd notes a watch's options after it has begun.

**Fix.** A stream's responses pass a relay, which stands still while a watch is created. Progress that was queued before that is asked for again, and so judged afresh.

**Dropped.** To tell stale progress by its revision. On an idle cluster it equals that of `created`, and so does a true one.

**Wrong turn.** The relay first served every stream. The ledger and the locks watch inside the process and read no revision, so it never went on, and no fleet started. They now have a plain stream.

**Cost.** A goroutine for each watch stream, and a hand-over for each response.

**Tests.** `member` `TestNoEarlierProgressPassesTheEventsOfANewWatch`; `etcdhooks` `TestQueuedProgressPassesNoHistoryOfALaterWatch` and `TestNoEventLeavesBeforeItsWatchsOptionsAreNoted`.
