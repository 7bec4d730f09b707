# A lost copy's object opened an empty cluster

**Found by** a model tester of the clients.

**How it showed.** A site was lost while an `EtcdCluster` followed an old etcd. On a new fleet the same manifest was `Inherited`, and the admin deleted the copy, as `restore --all` advises. The controller then made an empty cluster that took writes beside the old etcd, and called it `Synced`. A second fleet on the same store showed it with no fault.

**Cause.** Only `status.uid` kept an object from making its cluster again, and an inherited cluster has no lasting UID before its restore. Two more objects lacked it in the same way: an inherited one without `adopt`, and one that had just taken over an adopted cluster.

**Fix.** One check stands before each apply. Only an object that never had a cluster, and has no `adopt`, may make an empty one. One that waits for a restore accepts only the inherited cluster or its successor. When that is gone, an object with `adopt` begins its adoption as a new one would. Any other is given a UID that no cluster has, so it stays as one whose cluster was deleted, under an earlier controller too.

**Not chosen.** To note the inherited record's UID in the status. The restore changes it, an earlier controller would take the successor for a namesake, and `deletionPolicy: Delete` would begin to give up a lost fleet's data.

**Tests.** Those in `kubernetes/inherited_test.go`, of which four failed without the fix, and both of the tester's cases. The older test there now gives its restored cluster the second generation, as a restore does.

**Cost.** To get an empty cluster in place of an inherited one, its `EtcdCluster` must be made again too.

**What it left.** [A namesake that had recovered passed for the successor](a-recovered-namesake-passed-for-a-restore.md).
