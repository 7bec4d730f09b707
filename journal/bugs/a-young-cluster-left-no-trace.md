# A rebuild missed a young cluster whose machines were off

**Found by** a model tester of plain hosts, and left open by [the first fix](a-rebuild-and-machines-that-are-off.md).

**How it showed.** Every operator's disk was lost while all of a cluster's machines were off, and it had no backup yet. The rebuild did not list it, and `apply` made an empty namesake.

**Cause.** On plain hosts the list of volumes is in the ledger, and a record first reached the store with a backup. Reading the code showed a second way: a rebuild that could not read the store
missed such a cluster whatever it had there, and `apply` asked only the scheduler whether a name was free.

**Fix.** On plain hosts and Kubernetes, a cluster's record goes to the store before its first generation opens, as an override's did already. Once a ledger has been rebuilt, `apply` looks
for each new name in the store, and is refused while that can't be read.

**Cost.** There, a new cluster stays shut while the store is down. Recoveries don't wait for it.

**Tried and left.** The gateways know every name, but deleted ones too, and may be off with the rest. A list on a few agents fails in the same way.

**What remains.** If the store is emptied as well, nothing that can be reached has ever heard of the cluster.

**Tests.** `TestARebuildFindsAClusterWithNoBackupWhoseMachinesAreSilent`, on real processes, and `TestAClusterThatARebuildMissedWithTheStoreAwayGetsNoNamesake`.
