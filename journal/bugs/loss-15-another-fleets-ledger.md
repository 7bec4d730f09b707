# loss-15: `ledger rescue` sealed another fleet's ledger

**Found by** a model reviewer of the ledger's recovery.

**How it showed.** One of the paths belonged to another fleet. The rescue exited 0, and the seal that it left there stopped all of that fleet's replicas.

**Cause.** A ledger's disk did not say whose it was, and every directory given was sealed, whether it counted or not.

**Fix.** A fleet is named by its certificate authority, and each replica's disk records that. The rescue exits 3 for another fleet's before it changes anything.

**Tests.** `TestARescueLeavesAnotherFleetsDiskAlone` and `TestAReplicaDoesNotRunOnAnotherFleetsDisk`.
