# A full volume kept its old log

**Found by** a model tester of the members' fixes, as what was left of [log that nobody needed](old-log-filled-small-volumes.md).

**How it showed.** A volume that filled within a beat or two could not start its member again, though it held log that the member would have deleted at once.

**Cause.** Only a member that had booted purged.

**Fix.** Before a start on a volume with under 16 MiB free, the agent deletes the oldest log files. It does so only once the volume has passed every check of rule 7, so the log of a
database that has gone back stays. It keeps what a running member always keeps, which is all that a boot, a mirror or a recovery counts on: the newest files, and all from the mark
that etcd boots from. It also asks the backup store where the archive ends, and keeps the log from there.

**A wrong guess.** The expected failure had the member do this. On a volume that is really full no member is started, since the agent can't count the start in the manifest.

**Test.** `agent` `TestAVolumeThatIsFullDropsItsOldLog`, which replaces that one.

**Cost.** Such a start reads the log twice, and waits up to 3 s for the store.

**Fixed later.** [Log that the archive lacks](a-full-volume-kept-log-that-the-archive-lacked.md).
