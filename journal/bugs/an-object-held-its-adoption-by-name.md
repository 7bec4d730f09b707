# An EtcdCluster held its adoption by name, and let go of it too soon

**Found by** a model tester of Kubernetes and the API.

**How it showed.** An aborted object took a later adoption of its name, and its deletion destroyed that cluster. An adoption whose object had been deleted, or whose goal had gone back to `Follow`, fenced the old cluster all the same. Edits during an adoption were `Synced`, and reached nothing.

**Cause.** The controller looked adoptions up by name, had no order that took a cutover back, and applied no spec until the cutover.

**Fix.** The status keeps the adoption's UID from its start. Each order draws its ticket, and then checks that UID and the object. An adopting object has the finalizer, and its deletion is one more goal: an abort under `Delete`, and otherwise the new order that calls a cutover off. The attempt then gives its votes back.

**Wrong guess.** That `status.uid` could hold it. That field says that the cluster exists, so the adoption has its own.

**Cost.** Deleting an adopting object waits for the controller and the fleet.

**Tests.** `kubernetes` `TestAnAbortedObjectLeavesALaterAdoptionOfItsNameAlone`, `TestADeletedObjectsAdoptionIsNotCutOver`, `TestACutoverCanBeTakenBack` and `TestAnEditReachesACopy`.
