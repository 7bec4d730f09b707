# A restore left a cluster far over its quota

**Found by** a model tester of backup and restore.

**How it showed.** A tenant with a quota of 16 MiB overwrote its keys and compacted, and its file never passed 9.7 MB. `restore` exited 0 and left a file of 80 MB. Under a new name
puts were refused for 25 s. In place the cluster stayed `Full`, and the tenant's compaction was refused. No fault was needed.

**Cause.** A replay of the archive outran etcd's sweeps and cancelled them at its end, so the file held all history since the snapshot. An override then recorded its own
compaction as swept, which left the rows until the next one. That needs a higher revision, and no put could make one.

**Fix.** A replay finishes its last compaction, and defragments if a tenth of the file is free. An override records its compaction as begun, so the members sweep while they serve,
and the usual defragmentation follows. The tester's three cases now give 8.3 MB, and take the first put.

| not chosen | why |
| --- | --- |
| Wait for each compaction of the replay | Each is a pass over the database, and a day has hundreds |
| Sweep before an override opens | It adds a pass to every override's outage |
| Refuse a result over the quota | The data would be out of reach, where now `apply` can raise the quota |

**Cost.** A restore or a rebuild from the archive may index the keys again, sweep once and copy the file.

**What remains.** The scratch file still grows by all that was written since the snapshot. A cluster that an earlier release left so needs a larger quota, or a deletion and then a compaction.

**Tests.** `etcddir` `TestAReplayLeavesNoCompactedHistoryInItsFile` and `TestAnOverrideLeavesItsSweepForTheMemberToResume`.
