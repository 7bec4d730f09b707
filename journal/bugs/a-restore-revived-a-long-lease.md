# A restore revived a long lease, and so did an override that had a mirror

**Found by** a model tester of real applications, as what was left of [an earlier fix](an-override-revived-a-long-lease.md).

**How it showed.** A lock under a lease of an hour was released, and a restore in place brought it back. So did an override from a backup, though a mirror had the release.

**Cause.** A restore looked for no release. An override read only the archive and its source's own log, since agents can't fetch from each other.

**Fix.** The operator reads the sealed volumes and the mirrors that go on past the origin, as the certificate saw them, and sends the source
what they ask of leases (`control/leaselogs`). Only a committed revocation counts. Where a majority is sealed, that is any in the freshest log: the last one that was answered is often above the commit index on disk.

**Undone for a restore.** It first applied the releases too. A model tester of that fix showed it deleting keys with no fault: one that had been put again with no lease, a lock that had moved to another lease,
and a lock whose release was in a history that an earlier restore had given up. A restore is also how a mistaken revocation is undone. That is worse than the revived lock, so a restore keeps every long lease.
It keeps `--revoke-leases`, which is the way to end one and wait. An override now forgets the releases that an earlier override gave up. It first forgot those that had been kept too, as the next tester showed.

**Dropped.** To keep a lease whose key was put under another before the release. The log does not say whether a transaction took effect, so every failed try at a lock would count.
[A later fix](an-override-deleted-a-key-that-had-moved.md) tells those tries apart, for an override.

**Cost.** A machine that hangs while its log is read keeps the cluster down up to 20 s more.

**Still open.** A release that no copy in reach shows, or that can't be shown to have been permitted. No default ends that. The source is the same whether the lease is held or released:
to keep it revives a released lock, to end it at once gives a held one two holders, and to end it and wait is `--revoke-leases`, which for Kubernetes means an hour's outage.
`TestAnOverrideRevivesNoLongLeaseThatWasReleased` stays an expected failure.

**Tests.** `acceptance` `TestAnOverrideLearnsOfLeasesFromAMirror` and `TestARestoreKeepsAKeyThatOutlivedItsLongLease`; `etcddir` `TestAReleaseInAHistoryThatWasGivenUpBeforeEndsNoLease`.
`TestARestoreRevivesNoLongLeaseThatWasReleased` is an expected failure, in place of two tests of the undone fix.

**Why no default ends it for a restore.** Two tenants grant a lease of an hour, put a key under it and revoke it, and each asks for a restore to the revision of the put. One released a lock. The other
revoked the wrong lease, and restores to get its keys back. The store, the logs and the command are the same for both, and the first must not get the key that the second must.
Following keys that moved, as an override now does, would have spared two of the three cases that undid the fix, and not this one. So the promise that a revision is exact decides, and the first tenant has `--revoke-leases`.
