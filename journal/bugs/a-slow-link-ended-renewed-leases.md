# A slow link ended more leases that were being renewed

**Found by** a model tester of [the fix for a replaced leader](a-replaced-leader-answered-a-renewal-in-full.md), which caused it.

**How it showed.** Packets into a follower's machine took 0.85 s. Eight stock clients renewed 5 s leases there, and most gave up.

**Cause.** A member whose last round was old waited half a second for a new one, up to twice for each batch. On such a link none can come in that time. Batches go one at a time, so the waits added up.

**Fix.** The gate notes whether its rounds are always slow: one took half a second, and so did another that began after it had ended, with no quick one since. A member then does not wait. The wait only ever made the TTL in a reply longer. That TTL is still counted from the last round that succeeded, so no lock gains a second holder.

Leases that ran out, of eight in each run, with the releases side by side on four cores:

| delay | 0fae1978 | before this fix | with it |
| --- | --- | --- | --- |
| 0.75 s | 5, 3, 5 | 2, 6, 3 | 4, 5, 4 |
| 0.85 s | 8, 5, 3, 3, 1, 1 | 8, 8, 8, 6, 7, 7 | 0, 4, 1, 1, 3, 6 |
| 0.95 s | 0, 5, 2 | 6, 6, 6 | 2, 4, 3 |

**Not chosen.** Judging by the last round alone: after a pause that one is slow too, and the wait is there for just that case.

**Tried.** Also leaving out the second count at the leader, while rounds are slow. It lost 6, 5 and 7 leases at 0.85 s.

**What remains.** Such a link still ends 5 s leases, as it did in 0fae1978. A renewal there takes three trips, and the client gives up after about four. Most were lost soon after the delay began, probably because a new connection to the leader takes two trips more.

A model tester of this fix lost 39 of 72 leases at 0.85 s, against 33 of 48 before it, and 1 of 40 on ddde32ba. That release named the whole TTL in every reply, which is what gave locks two holders. None was lost at 0.55 s.

**Cost.** A member that is paused twice, with no quick round between, may name a shorter TTL once, or refuse that renewal.

**Test.** `member` `TestARenewalWaitsForASecondRoundOnlyIfThatMayComeInTime` failed without the fix.
