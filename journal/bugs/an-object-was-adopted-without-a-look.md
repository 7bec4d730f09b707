# An object was adopted without a look

**Found by** a model tester of the clients. [An earlier fix](a-rebuild-stranded-an-adopted-object.md) caused it.

**How it showed.** An adopted `EtcdCluster` was deleted under `Retain`, and applied again while another etcd ran at its address. In 2 s it said `Adopted`, and led to the earlier cluster, which had none of that etcd's keys.

**Cause.** The controller believed the label that names the address, and did not ask the operators.

**Fix.** A new object always asks. The label counts only if the operators answer `not-found`, which says that the cluster was cut over and that no etcd takes writes at that address. An object that holds the adoption already does not ask.

**Tests.** `kubernetes` `TestOnlyTheSameManifestTakesAnAdoptedClusterOver`, `adopter` `TestAStartWhoseAddressWasForgottenIsToldThatItMayBeARepeat`, and the tester's case. The first replaces a test that required the controller not to ask.
