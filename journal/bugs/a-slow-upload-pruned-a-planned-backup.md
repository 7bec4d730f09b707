# A slow upload pruned the backup that a plan had named

**Found by** a model tester, by reading.

**How it showed.** With `keep: 1`, an upload that began before an outage and ended in it deleted the only backup that the plan
could have seen.

**Cause.** Pruning followed every upload, whatever had become of the cluster.

**Fix.** The agent prunes only if the member still serves.

**Test.** `TestAnUploadThatOutlastsItsClusterPrunesNothing`.
It first throttled the upload, and skipped itself if that ended too soon. It now holds the agent at the upload's end, so the order is forced on any machine.
