# A watch "from now" began before the revision of its reply

**Found by** a model tester of watches. Under writes, about one watch in 3,000 got an event at or below the revision of its `created` reply.

**Cause.** etcd begins the watch, and then reads the revision for the reply. Writes can come between.

**Fix.** A filter that drops nothing notes the watch's first event, and the reply names the revision before that if it is lower (`etcdhooks/watches.go`). The events are the same as before.

**Options that lost.** If the gate named the start revision, a watch that a write overtook would wait up to 100 ms and could be cancelled by a compaction. And etcd
answers no progress request while a watch's start is in the future, as it would be on an idle cluster. Dropping the early events would have been right too, but a lower revision can lose none.

**Cost.** One small allocation for each reply to such a watch.

**Tests.** `etcdhooks` `TestAWatchFromNowGetsAllThatFollowsItsRevisionAndNothingElse`, and `member` `TestAWatchFromNowBeginsJustAfterTheRevisionOfItsReply`, which failed three times of three without it.
The tester's script found 4 in 2,448 watches before, and none in 2,137 after. [The Go client's resume](a-watch-from-now-resumes-early.md) is another bug.
