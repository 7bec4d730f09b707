# hang-14: backups could not keep up at full size

**Found by** a model reviewer of the code's assumptions, by reading and arithmetic.

**How it showed.** It was never run. Hourly snapshots of 4,000 large clusters need several times what the store can take, and no upload could pass 78 GiB.

**Cause.** Every backup was a whole snapshot, sent in parts of a fixed size, of which S3 takes 10,000.

**Fix.** The log is archived, and a large database gets a snapshot [only when that pays](../decisions/the-archive.md#what-the-store-must-bear). Parts grow with the upload.

**Tests.** `TestALargeDatabaseGetsASnapshotOnlyWhenThatPays`, and `TestAnObjectOfAnySizeFitsInTheNumberOfPartsThatS3Takes` for the arithmetic. None uploads over 78 GiB.
