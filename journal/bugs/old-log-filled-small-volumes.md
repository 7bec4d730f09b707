# Log that nobody needed filled small volumes

**Found by** a model tester of the members' fixes, on volumes of 300 MB.

**How it showed.** A burst left 266 MB of log, and the members were restarted. Nothing was freed, and 18 s later all three died for lack of room and the cluster was Blocked.
That came with [holding the earlier log](a-restart-let-go-of-the-held-log.md). A burst of 314 MB did the same with no restart, and had done so before.

**Cause.** The hold let go in time, but only etcd's purge deleted files, at a start and then every 30 s.

**Fix.** The member runs etcd's purge itself: every 30 s as before, and at every beat while under 2 GiB are spare. The rule is still etcd's, so no file goes that could not have gone before.
etcd's own is turned off, since it ends the process if another removes a file first. No write fails now in either run, nor in a burst of 400 MB in 5.5 s on 200 MB.

**Not chosen.** Bounding only what a start holds would have left the burst.

**Cost.** On a small volume the archive no longer gets up to 30 s beyond the documented bound, so a burst leaves a gap sooner. Those runs each left the cluster marked as unarchived.

**What remained.** [A volume that had filled completely](a-full-volume-kept-its-old-log.md).

**Tests.** `member` `TestAVolumeThatIsShortOfRoomDropsItsOldLogAtOnce`.
It failed once as written: it killed the member before the burst's mark, so the boot rightly kept that log. It now waits for the mark.
