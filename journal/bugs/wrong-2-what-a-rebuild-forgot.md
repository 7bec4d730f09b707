# wrong-2: commands went wrong after a rebuild of the ledger

**Found by** a model reviewer of the ledger's recovery, and a model tester of grey failures.

**How it showed.** `salvage` printed kept writes as lost, or refused the volumes that had the lost ones. `delete` dropped a blocked cluster from `list` while
its members served on. Clusters of five came back with three, and `audit` failed.

**Cause.** A rebuilt record had only what the readable volumes' logs showed: no spec, no losses, and nothing of the members that were unread.

**Fix.** [A copy of the whole record](../decisions/what-a-rebuild-may-assume.md) lies on each volume and in the store. Unread volumes stay on record, and so does a deleted
cluster until it is fenced.

The copy has no certificates, and [`audit` went on failing](wrong-2-audit-after-a-rebuild.md).

**Tests.** `TestAVolumesCopyRestoresWhatOnlyTheLedgerKnew`, `TestADeletionTakesInTheVolumesThatItHadNotHeardOf`,
`TestADeletedClusterStaysOnRecordUntilItIsFenced` and `TestEveryDiskIsLostInTheMiddleOfARecovery`.
