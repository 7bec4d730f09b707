# A finalizer rewrote the spec, and the status froze

**Found by** a model tester on Kubernetes.

**How it showed.** With `quota: 1.1Gi` and `deletionPolicy: Delete`, a new cluster was never made. An existing one stayed `Healthy` and `Available` while it was blocked.

**Cause.** The controller added its finalizer by writing back the decoded object. That spells 1.1Gi as `1181116006400m`, which the resource's pattern refuses.
Each pass ended at that error, before the status. The status also stood still for as long as a deletion waited for its last backup.

**Fix.** Only the finalizers are changed, in the object as it is stored. The status is written in both cases, and `Synced` has the refusal.
Writes of a status still carry the decoded spec, which the API server ignores there.

**Tests.** `TestAFinalizerLeavesTheSpecAsItWasWritten`, `TestTheStatusFollowsTheFleetWhileAFinalizerIsRefusedOrWaits`.
