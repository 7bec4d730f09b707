# A restore gave a young lock two holders

**Found by** a model tester of the operator's tools.

**How it showed.** A client took a lock under a 60 s lease. The serving cluster was restored in place to before that, and another client had the lock 1 to 3 s later.

**Cause.** The new generation waited only for the leases in the restored snapshot. Those granted since vanished with the writes, though the sealed volumes held them.

**Fix.** A volume that is sealed for an override also testifies to its longest lease of up to 60 s, from its database and the rest of its log. If the origin may lack that volume's
writes (a backup, a chosen copy, or a shorter log), the revocation carries the TTL, and the database notes it with those that it revoked. Always waiting 66 s would have been simpler,
but would keep a cluster with no lease shut too.

**Cost.** Such a restore stays shut for 1.1 times that TTL. Testimony and certificates each have one more optional field.

**Left.** A lease of over 60 s in the given-up writes is not waited for, whatever `--revoke-leases` says. Nor is one that no readable volume shows.

**Tests.** `acceptance` `TestARestoreWaitsForTheHolderOfALockThatItGivesUp`, and `etcddir` `TestTheLongestShortLeaseIsFoundInTheDatabaseOrTheLog`.
