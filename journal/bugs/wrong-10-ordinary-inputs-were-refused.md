# wrong-10: ordinary directories and snapshots were refused

**Found by** a model tester, with stock etcd's directories.

**How it showed.** A member with `--wal-dir` was called damaged, a volume above a data directory empty, and a compressed snapshot or bare database cut short. An
expired v2 key, a log with no database, a read-only copy and NFS each stopped a rescue. The printed etcd command could not listen on a host name.

**Cause.** The tools knew only the layout and the file systems of a fleet's own volumes, and reported anything else as the nearest fault of those.

**Fix.** Each of these is [now taken](../../docs/reference/rescue.md), a bare database with `--unverified`. [Stock directories](../decisions/stock-directories.md#sealing-a-log) has
the seal that needs no atomic exchange.

**Tests.** `TestALogThatIsKeptApartIsReadAndSealed`, `TestAPathNearADataDirectoryLeadsToIt`, `TestSnapshotsAreTakenAsPeopleKeepThem`,
`TestV2KeysThatAreGoneBlockNothing`, `TestAReadOnlyCopyIsUsedAndSaidNotToBeSealed`, `TestAFileSystemWithNoExchangeIsSealedAllTheSame` and
`TestPrintedCommandsHaveNothingLeftToFillIn`.
