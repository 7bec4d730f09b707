# A compaction filled a shared disk

**Found by** a model tester of stress and disk faults.

**How it showed.** A tenant with values of 500 KB got `NOSPACE`, deleted every other key and compacted, as it was advised to. All three disks filled. Its members crashed at each start, and a quiet neighbour lost its quorum.

**Cause.** etcd deletes up to 1,000 rows in one commit. bbolt writes the rows that shared their pages anew before it frees any.

**Fix.** A batch's deletions are committed in steps that span about 4 MiB, so each step uses the pages that an earlier one freed (`sums/lot.go`). While a snapshot is open no page can be used again, so on a short disk the compaction then waits.

| not chosen | why |
| --- | --- |
| Give etcd fewer rows than it asks for | It takes a short batch for the last |
| Commit from within its loop | It goes on hashing rows in pages that the commit frees |
| A smaller batch for all | Small rows would take many times the syncs |

**Cost.** Rows of over 4 KB take more commits to compact. A slow download can hold up a compaction on a disk with under about 50 MB free.

**Tests.** `sums` `TestACompactionOfLargeValuesHardlyGrowsTheFile`, `TestACompactionOnAShortDiskWaitsForAnOpenSnapshot`.
