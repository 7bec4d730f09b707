# A lease was renewed, and revoked at once (wrong-13)

**Found by** a model tester of leases and locks: late renewals got a whole TTL while their leases waited among 300 to be revoked.

**Cause.** Starting leases afresh revived those that were already handed over, and etcd never looks at them again. Reading on showed a second way: a deposed leader
goes on with its list, and Raft forwards those revocations to the new leader, which has renewed the leases.

**Fix.** A revocation is judged as it goes to Raft, under the lock that renewals take (`member/lessor.go`). From then on the lease is doomed, and nothing renews or postpones it.
Until then a renewal revives it, even a late one. The proposal names its term, so no other leader takes it.

**Tests.** `TestADeposedLeaderRevokesNoLeaseThatItsHeirRenewed`, `TestARenewalHoldsForItsWholeTTL`.
