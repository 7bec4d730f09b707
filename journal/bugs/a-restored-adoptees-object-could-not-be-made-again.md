# A restored adoptee's object could not be made again

**Found by** a model tester of upgrades.

**How it showed.** An `EtcdCluster` adopted an etcd, the site was lost, and the cluster was restored in a new fleet. When the object was later deleted and made again, it never got its Secret: "a cluster can be adopted only under a new name". No data was lost.

**Cause.** The controller believed the label `requorum.dev/adopted-from` only beside a record of the adoption. A new fleet has none.

**Fix.** The label also counts on a cluster that has no seed and is past its first generation, as the restore of an inherited one is. The object still asks to start the adoption. The operator calls that a possible repeat only if a member says that the cluster follows nobody, and no etcd that is not fenced answers at the address. Any other refusal stands.

**Cost.** It needs an operator of this release, and a member that answers. As after any cutover, [an etcd that is down looks fenced](a-second-adoption-adopted-nothing.md).

**Tests.** `kubernetes` `TestARestoredAdopteesObjectIsMadeAgain`, which failed first, `adopter` `TestAStartForALostFleetsAdopteeMayBeARepeatOnlyWhileItsEtcdIsFenced`, whose fenced case fails without the operator's half, and the tester's case.
