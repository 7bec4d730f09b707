# A member that caught up by snapshot answered nobody while its cluster was idle

**Found by** a model tester of auth, as a lead from reading. A test then showed it: the member failed every call for as long as no other wrote.

**Cause.** etcd does not move its applied index when it installs a snapshot. More than 5,000 entries behind by that count, it refuses to propose anything, the gate's barriers too.

**Fix.** On its beat, a member whose database is far ahead of that index hands Raft an entry that changes nothing, past etcd's check.

**Test.** `TestAMemberThatCaughtUpBySnapshotServesAnIdleCluster`.
