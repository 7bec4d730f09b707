# A stray object crashed every operator

**Found by** a model tester of the backup store.

**How it showed.** A bucket had an object named `/notes.txt`. `apply` failed, and each operator that restarted panicked again and again.

**Cause.** Every folder of the store was taken for a cluster's. That one's name is empty, and its first letter was read.

**Fix.** Each listing leaves out a folder that can't be a name or a UID. That includes the listing for a rebuild of the ledger, which would have taken such a folder for a cluster.

**Test.** `backup` `TestStrayObjectsAreNoClusters`.
