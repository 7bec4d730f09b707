# A deletion that was called off went ahead

**Found by** a model tester on Kubernetes.

**How it showed.** An `EtcdCluster` with `deletionPolicy: Delete` was deleted, and set to `Retain` during its last backup. The object
went, and a new one took the cluster over. When the backup ended, 13 s later, the cluster was destroyed. 36 acknowledged writes were in no backup or archive.

**Cause.** The controller deleted after the backup on the word of the object as it had been before.

**Fix.** After the backup it draws the order's ticket, reads the object from the API server, and goes on only if that same object still waits for
its data to go. An order that is on its way by then is voided by a later one: the ledger now lets a deletion give way to any later order about the cluster's spec.
The next object's apply is one, and the controller gives one before it lets go of an object that was set to `Retain`. The controller's Role gains `get` on `etcdclusters`.

**Wrong guess.** That an earlier ticket alone would do. A deletion gave way only to a later creation or deletion, and not to an apply that changed nothing.
Cancelling the backup's goroutine would not have reached an order that a stalled operator holds, nor a second controller.

**What remains.** If the finalizer is removed by hand after that last read, and no object takes the cluster over, the order stands.
The command's `delete` keeps what its docs say: its last backup has the writes that were acknowledged before the command. Later ones reach only the archive, as far as that has come.

**Cost.** A `delete` exits 3 if an `apply` or `prioritize` of that cluster overtakes it between its ticket and its write.

**Tests.** `TestOnlyAnObjectThatStillAsksForItHasItsDataDeleted`, `TestADeleteThatIsStillOnItsWayIsVoidOnceTheObjectIsLetGo`.
