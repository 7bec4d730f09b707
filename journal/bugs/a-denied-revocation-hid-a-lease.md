# A denied revocation hid a lease

**Found by** a model tester of the operator's tools. It is [an earlier mistake](an-override-applied-a-denied-revocation.md), made again in other readers.

**How it showed.** Root held a lock under a 40 s lease, and another user kept asking to revoke it, and was denied. A restore to before the lease opened in 3 s with the lock free.
By the time of this fix the [search of the archive](a-lease-from-lost-writes-was-not-waited-for.md) hid that, so it took a grant that only volumes show.

**Cause.** A log has denied requests too. Three readers took some of them for releases.

| reader | mistake | now |
| --- | --- | --- |
| A volume's testimony | Any committed revocation ended a lease, and a second grant of an ID was passed over | No revocation counts, and every grant does |
| The list in `plan` | Any revocation hid a lease that the override then kept | With auth on only root's does. An ID that is in doubt may also be granted again in lost writes |
| The search of lost entries | The user who granted a lease could always end it | Only if no other login has given it a key |

**Cost.** A restore may wait for a lease that was released in a volume's last unsaved entries, and `plan` may list one.

**Tests.** `etcddir` `TestARevocationInTheLogHidesNoLeaseUnlessItWasPermitted`, `TestALeaseThatIsGrantedAgainInTheLogIsWaitedForByItsLongerTTL` and `TestALostLeaseIsWaitedForIfItHasAnotherUsersKey`, which failed before.
