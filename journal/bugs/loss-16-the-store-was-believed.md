# loss-16: one bad reply from the store was believed

**Found by** a model reviewer of what the code assumes of S3, and a model that tried the product as a new user.

**How it showed.** One garbled download marked a sound backup as damaged for good. An empty reply to an upload counted as a backup, with no object stored. A
store that was broken for several periods showed only in a log.

**Cause.** Any reply with status 200 was taken to describe the store's contents.

**Fix.** A backup is marked only if the store itself holds wrong bytes, and an upload counts once the store shows the object at its size. `status` and an alert
name clusters whose uploads fail; [snapshots were added to that later](loss-33-backups-stopped-unseen.md).

**Tests.** `TestABadDownloadCondemnsNoSoundBackup` and `TestABlankReplyIsNoUpload`.
