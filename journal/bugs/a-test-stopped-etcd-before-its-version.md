# A test stopped etcd before it had recorded its version

**Found by** a model tester, in a run of the package's tests.

**How it showed.** `TestARescuedDirectoryHasNoCheckpoint` failed in a quarter of its runs or more.

**Cause.** etcd records the cluster's version shortly after it is ready. The test had often stopped it by then, and a rescue leaves the checkpoints of a database that may be an older etcd's.

**Fix.** The harness's cluster of one waits for its version. No assertion changed, and the test then passed 25 of 25 runs.
