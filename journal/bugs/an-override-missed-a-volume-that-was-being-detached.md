# An override missed a volume that was being detached

**Found by** the seeded simulation, after a change had moved its draws.

**How it showed.** A machine returned while the operator's own call was detaching its volume, which would have completed a majority. The override opened 1.4 s later.

**Cause.** An opening waits for such a volume, but counted it only if the scheduler no longer called it unreachable.

**Fix.** Its agent's answer is enough.

**Wrong guess.** That it was [the bug of the second read](an-override-opened-before-a-second-read.md), since both seeds broke the same promise.

**Test.** `TestAimedBlows`: seed 141 of "majority returns after an override's decision".
