# loss-29, wrong-17: `salvage` left out lost writes, and printed kept ones

**Found by** two model testers, of backups and of clients' records, with three scripts.

| how it showed | cause | fix |
| --- | --- | --- |
| After two overrides, exit 0 without a write that two kept volumes held | The first override's source had the highest term | Volumes are ranked by how much they hold of the generation that was given up |
| Exit 0 without a deletion, a user and a lease that the log held | A log that began late was skipped up to the applied entry | The log is used from its start. Compaction, leases or users in the part before are a named gap, and exit 3 |
| Kept writes were printed as lost | The database was read from the guaranteed revision, a lower bound | The source notes the revisions that its log led to, and a sum of the doubtful rows. The record takes that when the generation opens |

Reading the code showed two more of the kind, and both now exit 3: one readable volume passed for the whole loss while a majority was unread, and so did a volume and a mirror that did not meet.

**Tests.** `etcddir/doubtful_test.go`, `admin/salvage_test.go`, `cli/salvage_test.go`.

**What failed.** A gap can't be an error of the stream, which breaks off after its first byte, so it is a last line that the command takes out. One open database file can be walked
only once: a second walk reported a page "used twice".
