# A lease from lost writes was not waited for

**Found by** a model tester of the operator's tools, as what was left of [an earlier fix](a-restore-gave-a-young-lock-two-holders.md).

**How it showed.** A lock was taken under a lease of 120 s in writes that an override gave up. Another client could take it at once, even with `--revoke-leases 5m`, and `plan` did not name it.

**Cause.** Only sealed volumes were asked for such leases, and only up to 60 s. A grant that just the archive or a mirror had was missed however short it was.

**Fix.** The search for releases now follows grants too, in the archive, mirrors and volumes, and the generation waits for the longest within the limit. Volumes testify up to that limit.
A grant counts even if it is not known to be committed, and ends only with a revocation by root, or by the same user with no change of rights between. `plan` makes the same search. It gives that wait,
and lists the longer leases that were granted or given keys in lost writes. It also lists the leases in a tail that a mirror adds to the source, which it had missed.

| for a lease over the limit | against |
| --- | --- |
| Wait for it anyway | Every Kubernetes cluster grants leases of an hour all the time |
| Grant it again, with its keys | An override would no longer lose only a suffix, and only a replay can tell whether a transaction put the key |
| Refuse until the person gives a limit | It would refuse nearly always, and the flag would be typed unread |

**Cost.** Every override that revokes leases now lists the archive, for up to 10 s if the store hangs, and so does an admin's `plan`. One whose source has no short lease can now stay shut for 66 s.

**Still open.** A lease over the limit, and one that no copy in reach shows. A restore has no plan to list them in. `TestAnOverrideWaitsForALongLeaseThatWasTakenInLostWrites` has both as expected failures.

**Tests.** `acceptance` `TestAnOverrideLearnsOfLeasesFromAMirror`, `etcddir` `TestALeaseThatBeganInLostEntriesIsWaitedForOrListed`.

**Why no default ends it.** If no copy shows the grant, all that an override can read is the same whether it was made or not, and etcd allows a TTL of 285 years. No wait short of that is safe.
If a copy shows it, the holder believes in its lock for that TTL and can be told nothing, so the lock must stay taken or the cluster shut for as long. To keep it taken needs the keys that lost transactions put, which only a replay
of all the lost entries gives. Where that can be done they need not be lost, and `plan` names the `restore`. That leaves the wait, which is `--revoke-leases`, and whose length a tenant would choose if it were the default.
