# hang-21: a namesake's certificates kept a cluster down

**Found by** a model tester who followed up leads from the code.

**How it showed.** A ledger was rebuilt from a disk that still had a deleted cluster, while the volumes of its namesake were out of reach. They returned, and the namesake served. At its next outage it stayed down with three sound volumes.

**Cause.** Certificates are kept by name and generation, and none is ever replaced. A rebuild drops those of a record that turns out to be another cluster's, but the later look that proves a record did not.

**Fix.** It does so too, in the transaction that changes the record's UID.

Rerunning the case showed a second fault. The store said that the old cluster was being deleted, so the rebuild finished that and passed over the namesake's unread volumes. When they returned, the new ledger took itself for
an old copy and stopped. Volumes that are named for another cluster now show that the deletion has ended, and that cluster is put on record as blocked.

**Tests.** `TestARecordThatTurnsOutToBeANamesakesLeavesNoCertificates` and `TestADeletedClusterDoesNotHideANamesakeWhoseVolumesAreUnread`.
