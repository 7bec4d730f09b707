# What a backup's name says

**Problem.** Retention must never delete the freshest backup, whatever the clocks do, and a backup that
was half written must not be offered to an override.

A key begins with the snapshot's term and index. Terms rise with the generation, so keys sort by
freshness with no clock involved. The record with the checksum is written after the snapshot, and a
snapshot without one does not exist. gocloud's file driver syncs nothing, so the store syncs each file
and the directories above it before it goes on.

| step | chosen | instead of | why |
| --- | --- | --- | --- |
| Reading the member | At full speed, to a local file | Streaming to the store at the throttled rate | At 40 MB/s, 8 GB would hold a bbolt read transaction for 200 s, and no freed page could be reused. The file can also be checked before it is called a backup |
| A wrong checksum at restore | Mark it, so the one before is offered | Only refusing | Every new plan would name the same bad backup |
| The record's format | In its name | In its text | See below |

The first version read every record to prune, to see its format and size. A storm then reported 1.9 kB
read from the backup store, where the promise is none. Pruning now goes by the listing alone. At
first that let a snapshot that had been cut short count as one of those kept, and push out a sound one, so
the key now ends with the size.

## Believing the store

Behind a faulty proxy, the AWS SDK took an HTML page under a 200 for an empty listing, and a blank 200 for a completed upload. A directory
that was not mounted listed as empty. Each told a person who was about to override that there was no backup.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Is the store empty, or absent? | A mark at its top, written once. The ledger remembers that it was | Writing the mark at each start, or with each backup | Both would mark the empty mount point. Without the mark an upload is refused too, since it would land on the local disk |
| Is this page a listing? | It must say whether it is the last, and give each object's size and time | The mark alone | The mark says nothing of page 2, where a bad page made backup 500 of 620 the newest |
| Did the upload happen? | Ask for the object's size afterwards | Reading it back | That doubles the traffic, and a restore checks the bytes anyway |
| Is the backup bad, or the download? | Bad if the listing has the wrong size, or two downloads of the listed size give the same wrong bytes | Comparing with the ETag | An ETag is no MD5 for multipart or KMS-encrypted objects |

A cache that serves the same altered bytes twice, at the right length, still condemns a sound backup. Deleting the `.damaged` object undoes that.
