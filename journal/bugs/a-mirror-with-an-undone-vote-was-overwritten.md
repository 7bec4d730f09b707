# A mirror with an undone vote was overwritten

**Found by** reading the comparison that a start makes with its mirror. It was not seen on real processes.

**How it showed.** A member entered a term, and voted in it with a later save. If its disk undid only that save in a power cut, the start saw the same term and log in its mirror, and aligned it.
The member could then vote again, which can give one term two leaders.

**Cause.** `Outrun` compared terms and entries, and no vote.

**Fix.** A mirror with a vote that the volume lacks in the same term is ahead, like one with a later entry.

**Test.** `mirror` `TestAMirrorWithAVoteThatTheVolumeLacksIsAhead`.
