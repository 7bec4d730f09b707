# A request for progress went unanswered

**Found by** a model tester of the clients. When the creation of a watch followed the request at once, 15 of 60 had no answer.

**Cause.** The progress of all watches is left out while one is being created, since it could pass that watch's events. Nothing asked again. Where a queued answer was asked for again, etcd ignored that if the new watch had yet to catch up.

**Fix.** Each answer that is left out is asked for again once no creation waits, and until the watches have caught up, for up to a minute.

**Cost.** None. As on stock etcd, there is no answer while a watch starts in the future.

**Test.** `TestARequestForProgressIsAnsweredThoughAWatchIsCreatedBesideIt`.
