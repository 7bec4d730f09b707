# A cancelled Lock call took the lock from its own retry (wrong-13)

**Found by** a model tester of leases and locks. A follower paused, the gateway cut a waiting Lock, the client sent it again and got the lock. The follower woke, and a third client got it too.

**Cause.** Calls with one lease share a key, and etcd's clean-up of a cancelled call deletes it whoever holds it now.

**Fix.** The member has its own Lock and Campaign (`member/locks.go`). Every call puts the key, and a clean-up deletes it only if its own put is still the last. That alone
was not enough: a late first call can put after its retry has. So a call that gets the lock puts once more if another has put since. Campaign now also checks that its key still exists.
`Observe` got a client for each call, since a shared one watched as whichever user came first.

**Cost.** A repeated Lock or Campaign makes a revision, which observers see.

**Tests.** `TestACancelledCallTakesOnlyItsOwnPlaceInTheQueue`, `TestEachObserverWatchesAsItself`.
