# A pod got a removed machine's claim

**Found by** a model tester of Kubernetes, by reading.

**How it showed.** After `machines.perZone` was lowered as the docs said, and then raised, the new pod got the old claim. `join` refused it, since that machine had been removed, and the pod never started.

**Cause.** A StatefulSet keeps its claims, and the docs left out the step of deleting them.

**Fix.** The docs have that step, and the way out. The refusal stays, and `hosts`' tests cover it. Having Kubernetes delete the claims would destroy the disk of a machine that nobody had drained.
