# After a restore in place, `salvage` left out lost writes and printed kept ones

**Found by** a model tester who checked clients' records, in both random runs that had restores.

**Causes.** A replay that stopped at a revision still stamped its snapshot with the last entry of the archive's segment, and salvage took that for what was kept. And a kept mirror of an
earlier generation matched no loss, so all of it passed for lost.

**Fix.** The snapshot names the entry before the first that it left out. A mirror belongs to the first loss at or after its generation.

**Tests.** `etcddir` `TestASnapshotOfAnEarlierRevisionNamesTheEntryThatItStoppedAt`; `fleet` `TestAGenerationsLossIsTheNextOneThoughRecoveriesCameBetween`.
