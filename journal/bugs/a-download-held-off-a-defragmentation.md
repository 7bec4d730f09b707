# A slow download held off a tenant's defragmentation

**Found by** the model that fixed [the same for a stalled backup](a-stalled-backup-held-off-a-defragmentation.md). `defrag` timed out while a snapshot was read slowly from that member.

**Cause.** A snapshot is a read transaction, and bbolt closes no file that has one.

**Wrong guess.** That the download must be ended, or the database copied first. A transaction does two things: it keeps its pages from being used again, and it holds the mapping.
A download needs only the first, and nothing writes to a file once it has been replaced.

**Fix.** Every snapshot gives up the mapping at once, keeps its pages, and reads them through a descriptor of its own (`sums/snapshot.go`). So a peer's snapshot and a scrub hold off no defragmentation either.
If one fails, the old file stays in use and the pages are still kept.

**Cost.** The old file takes up room until the download ends, which is no more than the defragmentation's own peak. So that such files can't fill the volume, a further
defragmentation waits while there is one, unless two copies of the database are free. No test fills a volume for that.

**Tests.** `member` `TestNoDownloadHoldsOffATenantsDefragmentation`, which times out without the fix, and checks the snapshot. `sums` `TestASnapshotOutlivesCommitsAndDefragmentations`.
