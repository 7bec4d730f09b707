# A follower that undid a write crashed for the whole of a pause

**Found by** a model tester of fixes, as a lead. A model fixer repeated it on real processes. It is open.

**How it showed.** Under `mirror: all`, in a pause, a follower's disk undoes a write that it had acknowledged. It starts, and finds its mirror ahead. The others prove a quorum and the mirror is released.
The follower then panics at each start, with `tocommit(30) is out of range [lastIndex(29)]`, though the docs said that it goes on. The others serve, and no write is lost.
It was replaced 7 s after the pause ended. With no pause it crashed too, and was replaced within 6 s.

**Cause.** Within one term a leader never lowers what it has counted for a follower, and its heartbeat commits up to there. Only a save that never ended leaves a member that can go on under that leader.

**Options.** None was built.

| option | why not |
| --- | --- |
| Lower the heartbeat's commit | The leader still never sends the entry again. The member would run and stay behind, and no crash would have it replaced |
| Have the follower force an election | With no mirror, nothing has shown that a majority still has the write. Its vote could elect a voter that lacks it |
| Have the operator move the leadership | It is safe, but a pause allows no such step, and it would keep a disk that rule 7 replaces |

**What was done.** [The doc](../../docs/internals/mirrors.md#when-a-mirror-has-more-than-its-volume) now says what happens.

**Test.** `member` `TestAFollowerThatUndidAWriteGoesOnOnceItsMirrorIsReleased` is an expected failure.
