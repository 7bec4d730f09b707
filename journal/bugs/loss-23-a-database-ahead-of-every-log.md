# A database that claimed to be ahead of every log became the source (loss-23)

**Found by** model testers of stored data.

**How it showed.** One flipped bit in a consistent index made a stale database the freshest copy, or had entries applied twice.

**Cause.** The index had no checksum, and a database that is ahead of its log is taken for the log.

**Fix.** The database's digest now covers the index, so both flips are damage. A database from the first release has no digest until its first boot, so the verdict
no longer rests on that alone. A database applies only what a majority has synced. Once a majority has testified, one that is beyond all their logs and every floor is damaged.

The same flip in a snapshot that had just arrived made its digest look like one that another etcd had left behind, and it was adopted. That is damage now too.
And the record of a cluster that was blocked by such a volume still called its copies verified. A block clears that.

**What remains.** An index that was lowered before a database had its first digest is found only by the comparison of copies.

**Tests.** `TestADatabaseThatIsAheadIsBelievedOnlyAsFarAsSomeLogReaches` and `TestASnapshotIsCheckedBeforeRaftHearsOfIt`.
