# A full volume kept the log that the archive lacked

**Found by** the model that fixed [a full volume's old log](a-full-volume-kept-its-old-log.md), as what it left.

**How it showed.** With the store down, three real members wrote 150 MB of log each, and were killed as their volumes filled. No agent could count a start, and the cluster was blocked.

**A wrong guess.** That a full volume is enough. The manifest is overwritten in its spare, so the member starts and purges at once. The run above had the spare removed, to stand in for a file system that copies on write.

**Cause.** The agent kept the log from the archive's end, and all of it if the store did not answer. A member that runs with so little room keeps none for the archive.

**Fix.** If the volume is still too full once the archived log has gone, the rest of the old log goes too, by the member's own rule. The database has every entry of it. The same run then had all three serving within 5 s, with its last write.

**Cost.** The archive has a gap until the next snapshot, as it would once the member ran.

**Tests.** `agent` `TestAVolumeThatIsFullOfLogThatTheArchiveLacksDropsThatToo`, which failed without the fix. `TestAVolumeThatIsFullDropsItsOldLog` now shows that such log stays if the rest makes room.
