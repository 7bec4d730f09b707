# On plain hosts, a rebuild of the ledger lost every stable address

**Found by** a model tester of the plain-hosts platform.

**How it showed.** Every operator's disk was lost and the ledger rebuilt. All clusters were `Healthy`, and a gateway that restarted listened for none. `env` then gave
ports out in the order of asking, so two clusters whose names hash alike swapped addresses.

**Cause.** Machines put their own rows and their volumes' back, and nobody put the ports back. The gateways had them, and saved the empty list over them.

**Fix.** A gateway that is sent routes without a port that it knows gives that port back to the ledger, and keeps its routes until they are whole. A cluster with volumes
that still has no port after 20 s is given one.

That left a swap if no gateway that knew the ports ran, or `env` came first. So before an operator gives a port to a cluster that has volumes, it asks their machines, whose placements name the old one.

**What remains.** A cluster can lose its port if no gateway knows it, and all its machines are silent or run ddde32ba, or if a new cluster whose name hashes alike is created first. Its clients then meet
another cluster's certificate check, and are refused.

**Tests.** `hosts` `TestStableAddressesOutliveEveryOperatorsDisk` and `TestMachinesRememberThePortsThatNoGatewayDoes`.
