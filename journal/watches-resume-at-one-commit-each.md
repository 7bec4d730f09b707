# Watches resume at one commit each

**Found by** a model tester of the clients.

**How it showed.** After a planned restart, one Go client's 3,000 watches took 15.5 s to resume, on four busy cores. Stock etcd, without TLS, took 1.2 s. With 6,000 watches and `compaction: 10s`,
2,449 were overtaken by a compaction and ended with its error. No event was wrong.

**Cause.** etcd's Go client waits for each watch's `created` before it asks for the next. Each request needs a round that began after it arrived, which was a synced commit of 4.5 to 7 ms. Only requests that wait together share one.

**Fix.** With auth off, a watch that names its revision shares its stream's earlier rounds, as events do. It gets the same events whenever it begins. Only the revision in its first reply may be old, as on stock etcd.
300 such watches took 300 commits, and now take the stream's own few (`TestWatchesThatNameARevisionShareTheirStreamsRound`).

**What remains.** With auth on, each still takes a round. A member that is behind would otherwise admit a user whose permission has ended, or deny one who has just been given it.
Holding the events until a round would mend the first, and not the second: a denial ends the watch for good.
