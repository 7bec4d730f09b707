# A renewal waited for a dead leader, and its lease ran out

**Found by** a model tester, who paused the leader under clients that renewed leases of 4 s at the followers.

**Cause.** A follower passes a renewal on to the leader, and etcd waits 7 s for that one answer. The next leader served after 1 s, and heard of no renewal.

**Fix.** Such a call is cancelled when another member leads, and etcd then sends it there (`member/forward.go`).

**Test.** `TestARenewalWaitsForASilentLeaderOnlyUntilAnotherLeads`.
