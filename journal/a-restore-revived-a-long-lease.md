# A restore revived a long lease, and so did an override that had a mirror

**Found by** a model tester of real applications, as what was left of [an earlier fix](an-override-revived-a-long-lease.md).

**How it showed.** A lock under a lease of an hour was released, and a restore in place brought it back. So did an override from a backup, though a mirror had the release.

**Cause.** A restore looked for no release. An override read only the archive and its source's own log, since agents can't fetch from each other.

**Fix.** A restore is treated as any override. The operator reads the sealed volumes and the mirrors that go on past the origin, as the certificate saw them, and sends the source
what they ask of leases (`control/leaselogs`). Only a committed revocation counts. Where a majority is sealed, that is any in the freshest log: the last one that was answered is often above the commit index on disk.

**Cost.** A restore in place no longer brings back the keys of a long lease that has ended since, even by mistake. So it takes `--revoke-leases`, where `0s` brings back every key, and it says so when it ends.
`--as` is as exact as before. A machine that hangs while its log is read keeps the cluster down up to 20 s more.

**Still open.** A release that no copy in reach shows, or that can't be shown to have been permitted. No default ends that. The source is the same whether the lease is held or released:
to keep it revives a released lock, to end it at once gives a held one two holders, and to end it and wait is `--revoke-leases`, which for Kubernetes means an hour's outage.
`TestAnOverrideRevivesNoLongLeaseThatWasReleased` stays an expected failure.

**Tests.** `acceptance` `TestARestoreRevivesNoLongLeaseThatWasReleased…` (two) and `TestAnOverrideLearnsOfLeasesFromAMirror`. All three failed before.
