# An old lease's expiry revoked a new lease with the same ID

**Found by** a model tester of the clients. A lease ran out, its late holder revoked it, and the next holder was granted the same ID for 600 s. 8 to 26 of 400 such leases were gone at once, with no fault.

**Cause.** The leader judges its own revocation by what it has applied, and the entry names only the ID. A revocation and a grant could be logged and not yet applied.
A checkpoint had the same hole, and so had a second revocation of a doomed lease.

**Fix.** Grants, revocations and checkpoints go to Raft one at a time, forwarded ones too, and the leader's own are judged in their turn (`member/regrant.go`). A grant of an ID
that was revoked since the last barrier waits for another. So the old lease is gone from the applied state before the new one is logged. A checkpoint is made void for
a lease that is no longer the one it was reckoned for, or whose TTL is less than it says.

**Rejected.** Naming the lease's incarnation in the entry: members of the last release would apply it differently. Dropping the leader's revocation while a grant is in flight:
a client that retries its grant would keep the old lease alive for ever.

**Cost.** Such a grant takes one more commit, or two through a follower, and that member's other grants, revocations and checkpoints wait for it. So does one grant after each 16,384 revocations.

**Test.** `TestAnOldLeasesEndOrCheckpointMeetsNoNewLeaseWithItsID`.
