# Many compacted watches were each cancelled again and again

**Found by** a model tester of unusual requests, by reading. Another showed it.

**How it showed.** 1,000 watches of a compacted revision got 3,742 cancellations in 3 s. 400 got one each.

**Cause.** With 512 or more watches behind, etcd works on a copy of the set, and removes a compacted watch only from the copy.

**Fix.** The gate passes on the first for each watch. etcd still goes over them until the client cancels them or ends the stream.

**Test.** `member` `TestEachOfManyCompactedWatchesIsToldOnce`.
