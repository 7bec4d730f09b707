# Stock etcd on a snapshot ended long leases early

**Found by** a model tester, [by reading](what-a-snapshot-carried-along.md).

**Cause.** A snapshot had each long lease's last checkpoint. Without its feature gate, stock etcd renews a lease only that far, and answers with the whole TTL.

**Wrong guess.** That changing a row takes a second copy of the database. It does not if the row keeps its length, and a varint may be longer than it needs to be.

**Fix.** For a tenant or a backup, the member finds where the leases' rows lie, and zeroes that field as the pages go out (`sums/export.go`). The digest is changed to match, once the rows
that were read have been checked against it. Each commit pads the digest with spaces, so any sum fits. The proof still covers the pages as they were read. A peer's snapshot is exact, as before.

**Cost.** The leases' pages are read once more, and the digest has up to 19 more bytes. The first release has no digest, and the format's number stays.

**Tests.** `sums` `TestASnapshotHasNoCheckpoint` and `TestAnExportSumsNoDamagedLeaseIn`. `member` `TestNoDownloadOrBackupHasACheckpoint`, which finds 3,598 s without the fix.
On stock etcd restored from a real fleet's snapshot, a lease of 200 s had 139 s left just after a renewal, and now has 199.
