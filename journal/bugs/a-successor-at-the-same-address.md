# A machine with a new disk answered for its dead predecessor

**Found by** a model tester of the plain-hosts platform.

**How it showed.** A host got a new disk and joined under a new name, as the docs say. `status` then counted the old machine as answering, so it stayed a warden
that could never vouch. When a zone and the ledger were lost, a cluster with a quorum shut.

**Cause.** An operator calls a machine at its address, and checks only that an agent answers. The same happens on Kubernetes when a pod's address is used again.

**Fix.** Of the machines on record with one address, the driver lists it only for the one that announced itself last. The others have no address, so they are silent to
probes, wardens' lists, keepers' calls and a rebuild alike. Checking the name in the probe would have mended only the first.

**Test.** `hosts` `TestAMachineWhoseAddressPassedToAnotherIsNotCalledThere`.
