# hang-21: a refused certificate counted as a running member

**Found by** a model tester of the control plane.

**How it showed.** A machine came back with a certificate that had run out, so its member could not start. It was not replaced, and after one more machine died
the cluster stayed down, with a sound majority in reach.

**Cause.** The planner takes a refused certificate as proof that the member's machine is alive, and had no limit on that.

**Fix.** Only in part. With [limits on the planner's waits](every-wait-ends.md), the cluster comes back after the second death. Which limit ends this wait was not traced.

**Still open.** Until then the member is not replaced, so the cluster runs a voter short.

**Test.** No Go test covers a refused certificate in the planner. A fault script on real processes showed the recovery.
