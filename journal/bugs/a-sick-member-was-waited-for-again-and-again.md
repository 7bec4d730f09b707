# A sick member was waited for again and again

**Found by** a model tester's script for [hang-6](hang-6-replacements-that-never-ended.md), which failed once on a busy machine.

**How it showed.** A new member on a disk that took 2 s a sync was not replaced after a minute. With seven such fleets on three cores, one was whole after 68 s,
two after 140 s, and four were still degraded after 170 s. In those six the member had become a voter just before its disk slowed.

**Cause.** The minute had to be unbroken. A member that is so slow misses a look every so often, and each such look began the wait again. So did one
that proved no quorum, or in which another voter had a hiccup. The wait for a member that is behind had been mended for this, and the wait for a sick one had not.

**Fix.** The wait goes on until a look shows the member to be quick, its process ends, or too many of the others are sick too. It is still replaced only in a
look that shows it to be far slower than a majority that can do without it.

**The same elsewhere.** That moved the draws of `TestChronicFaults`, and seed 50 then never made its next try at a new member: a look with no quorum began the minute between two tries again.

**Tests.** `TestALookThatCannotJudgeASickMemberDoesNotRestartItsWait` and `TestALookWithNoQuorumDoesNotPutOffTheNextTry`.

**Wrong guesses.** The change that made new clusters wait for their mirrors was suspected, and had no part in it. Nor did a slow boot.
