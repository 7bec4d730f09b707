# A token outlived `auth disable`, and a waiting lock its password

**Found by** a model tester of the tenants' fixes, and by reading.

**How it showed.** On real members, a token still read and wrote after `auth disable` and `auth enable`, where stock etcd ends it. A `Lock` that waited across a change of its
user's password was given the lock.

**Cause.** A token depended only on the password's hash, and a call's token was checked only when the call arrived.

**Fix.** A token carries the users' revision, which disabling raises. A member that applies the enabling refuses older tokens, and says so to a member that asks.
A `Lock` or `Campaign` checks its token again at its turn, and leaves the queue if that has ended.

The revision of the enabling was first kept in memory, which [was not enough](an-ended-token-came-back.md).

**Tests.** `member` `TestATokenEndsWhenAuthIsDisabled` and `TestALockIsNotGivenToALoginThatEndedWhileItWaited`.
