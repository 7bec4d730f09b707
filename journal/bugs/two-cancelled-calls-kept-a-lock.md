# Two cancelled calls kept a lock

**Found by** a model tester of suspected losses. It is open, and stock etcd does the same after one call.

**How it shows.** Two `Lock` calls under one lease are cancelled while their puts are on their way. The key stays, and holds the lock until that lease ends.

**Cause.** The first call's deletion fails, since the second has put the key again. The second finds a key that it did not make, and keeps it: an earlier call may have been given the lock.

**Why it stays.** The second call can't know whether the first was answered, which may have been at another member. To delete the key anyway could give a lock two holders.

**Test.** `TestTwoCancelledCallsUnderOneLeaseLeaveNoLock` is an expected failure.
