# A planned stop failed a renewal, and Patroni stopped its primary

**Found by** CI, in one run of `TestNoPatroniPrimaryStopsInAHotRecoveryOrARoll`, which had passed many times.

**How it showed.** One of 12 PostgreSQL primaries was restarted during a roll. Its lock had not changed hands. Its loop fell at 41.8 s, and a member closed its port at 41.83 s.

**Cause.** A member that stops gives its calls 1.5 s, but ended every client's stream at once, since watches and renewals "never end by themselves".
A renewal over JSON is a stream of one request, which does. One that was in flight was answered with `Unavailable`. Patroni 3.0 tries again after a lost
connection, but does not know the form that a stream's error has since etcd 3.6, and takes it for a lost lock. The window is a few milliseconds in each loop of 10 s.

**Fix.** A stream of renewals whose client has sent them all is left to finish, like any call. A new stream has 0.5 s to get that far. Others end as before.

**Rejected.** Ending a stream after its first answer: the error then follows the answer in one body, which Patroni can't parse either. Waiting for every
stream of renewals: an idle Go client would hold up each stop for 1.5 s.

**Cost.** A stop takes up to 0.5 s longer, if a stream of renewals has just been opened. It stays within its 5 s.

**Tests.** `TestAStopAnswersNoSingleRenewalWithAnError` failed in 9 of 10 runs without the fix. The Patroni test is unchanged, and too rarely shows this. So Patroni's own etcd client was run in a
tight loop, six to a fleet, through a lost zone and two rolls. Before, it would have stopped a primary 18 times in 2 fleets. Now it never does in 4, in 18,000 loops.
