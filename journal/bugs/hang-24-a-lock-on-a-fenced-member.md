# A Lock waited for ever on a fenced member (hang-24)

**Found by** a model tester of auth and the other connectors.

**Cause.** The gate looked at a single call only when it arrived and when it returned.

**Fix.** A waiting Lock or Campaign is watched as a silent stream is, and ends with an unknown outcome when the gate stays shut.

**Test.** `TestAWaitingLockEndsWhenItsGateStaysShut`.
