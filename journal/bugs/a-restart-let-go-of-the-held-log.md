# A restart let go of the log that was held for the archive

**Found by** the model that [first held the log back](a-bulk-load-tore-the-archive.md).

**How it showed.** With the store paused, 220 MB were put and the members were killed. Once the store was back, revisions 3 to 222 could not be restored.

**Cause.** The hold is etcd's own locks. They end with the process, a boot takes only those after the last mark, and the purge runs at once.

**Fix.** Before etcd starts, the member locks the earlier files itself, and lets go of them by the same bounds. Their 2 minutes count from the start, since a member that is down archives nothing.
The same run now leaves no gap.

**Cost.** A member that restarts keeps up to 1 GiB of log for 2 minutes more.

**Tests.** `member` `TestABulkLoadsLogIsHeldForTheArchive` and `TestAnEarlierLogIsReleasedOldestFirst`.
