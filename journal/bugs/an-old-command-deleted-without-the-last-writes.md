# An old command deleted without the last writes

**Found by** a model tester of the operator's tools.

**How it showed.** A fleet was wholly upgraded, but an admin's computer still had release ddde32ba. Its `delete` lost 71 of 408 acknowledged writes.

**Cause.** The caller chose [the safe order](a-deletion-lost-the-writes-after-its-last-backup.md), and that release knows only the other.

**Fix.** A backup for a deletion leaves its time in the store. Any deletion in the next two minutes stores the last writes. An operator's memory would not do, since the two calls may reach different ones.

**What remains.** The old order does not say whether `--no-backup` was given, which must work with no store. So it still loses those writes if the store fails just between its two calls. That was [mended later](an-old-operator-deleted-the-last-writes.md).

**Cost.** `delete --no-backup` waits up to 2 s for a store that hangs. Just after a `delete` that was interrupted, it may have to be given twice.

**Test.** `admin` `TestTheLastReleasesDeletionKeepsTheWritesAfterItsBackup`.
