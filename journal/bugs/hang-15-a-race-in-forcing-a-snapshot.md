# Forcing a snapshot was a data race (hang-15)

**Found by** the project's own review of its assumptions about etcd.

**Cause.** `ForceSnapshot` sets a plain `bool` that etcd's applier reads and clears, and a chore called it. A lost request delayed a snapshot mark by 32 MB of log.

**Fix.** The chore sets an atomic flag, and the applier calls `ForceSnapshot` before its next entry. If none comes, the member commits an empty one.

**Tests.** `member` `TestAChoreLeavesForcingASnapshotToTheApplier` runs the chore on a server that has no applier, and fails if etcd's flag is then set.
`TestEntriesInMemoryAreBoundedInBytes` needs the marks. Neither loses a request to the race itself.
