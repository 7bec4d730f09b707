# A later watch costs a quiet one its progress

**Found by** two model testers of the fixes to relayed watches. **It is open.**

**How it shows.** Before a cutover, a client has a quiet watch that is behind a compaction. It lists, and watches from the next revision on the same stream. No write follows. When the stream is ended, by the cutover or for the relay's own token, the quiet watch resumes from its old revision and ends as compacted. The client is told, and no event is lost in silence.

**Cause.** The relay asks the old member for the progress of all before it ends a stream. Stock etcd gives none while any watch of that stream begins after its revision. Requorum's own members then ask for each watch by itself, which etcd's protocol does not offer.

**Not tried.** The relay could open such a watch one revision earlier, and leave that revision's events out. That revision may have been compacted, and there was no time to test it.

**Test.** `oldetcd` `TestARelayedStreamGetsItsLastProgressThoughAWatchBeginsLater` is the expected failure.
