# A rebuild took the volumes of machines that were off for destroyed

**Found by** a model tester of plain hosts, with every operator's disk lost and three machines switched off.

**How it showed.** `plan` said that two volumes were destroyed and that waiting could not help, so the override lost a write that they held. Another cluster, wholly on those machines and too young for a snapshot,
was forgotten, and `apply` made it again empty.

**Cause.** On plain hosts the list of machines and volumes is in the ledger, and the driver calls a volume with no row gone. And a rebuild looked in the store only for snapshots.

**Fix.** A member that the cluster's newest record places on a machine which nothing knows of is unread. The rebuild writes a row for it, so the driver shows it out of reach until its machine returns.
It writes rows for the volumes that it found too, which were otherwise gone until their machines next listed them. A record or an archive in the store now counts as a trace of a cluster, which is then blocked.

A cluster with nothing in the store left no trace to find. That has [its own entry](a-young-cluster-left-no-trace.md).

**Tests.** `TestAVolumeOnAMachineThatNothingListsIsUnreadAndNotDestroyed`, `TestAClusterThatLeftOnlyItsArchiveIsBlockedUntilItsVolumesReturn`, `TestARebuildPutsAForgottenMachinesVolumeOnRecord`, and the store's contract.
