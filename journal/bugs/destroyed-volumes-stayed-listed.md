# A deleted cluster's destroyed volumes stayed listed on plain hosts

**Found by** a model tester of the operator's tools, with [the revived namesake](a-rebuild-revived-a-deleted-namesake.md).

**How it showed.** After a rebuild from operators' old disks, `machines` counted volumes that had been destroyed. No drain could empty those machines, and the name's route had their addresses.

**Cause.** A volume's row ends only when a record's deletion destroys it. The old disks brought the rows back, and no record had those volumes.

**Fix.** When the ledger looks into a stray volume, it writes the row as destroyed if its cluster is known to be deleted and its machine has just listed its volumes without it. Nothing on a disk is touched.

**Tried and left.** The driver could end every row that a machine leaves out. But a disk that is not mounted looks the same, and a live cluster's volume would pass for destroyed.

**Tests.** `restate` `TestOnlyADeletedClustersAbsentVolumesAreTakenForDestroyed`, and `acceptance` `TestNothingReturnsOfTwoNamesakesThatWereBothDeleted`.
