# A lost Secret founded a second fleet

**Found by** a model tester of Kubernetes.

**How it showed.** After `kubectl delete secret requorum-fleet`, the controller's next start made a new authority, and a token of it. Every cluster went `Unknown`, and no machine's pod could start again.
The new Secret also had a ticket for each operator, so one with a new disk would have begun an empty ledger.

**Cause.** The Secret was the only record that the fleet had been founded.

**Fix.** The controller founds nothing while the Secret `requorum-join` exists, or an operator's Service has the mark that it puts there at each start. Either outlives an uninstall, and the
mark outlives the deletion of every Secret. The refusal says what to put back. It also goes into each `EtcdCluster`, whose status would otherwise stand at `Healthy`.

The claims looked like the natural sign, and are none: a first install makes and binds them before the fleet is founded.

**Test.** `kubernetes` `TestNoSecondFleetIsFoundedWhenTheSecretIsLost`.
