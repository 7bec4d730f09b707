# A copy denied what an earlier etcd allowed

**Found by** a model tester of the clients, as [a backup of a copy that differed](a-backup-of-a-copy-that-differed.md). The [routine backups](routine-backups-of-a-copy-that-differed.md) stayed wrong.

**How it showed.** etcd 3.5.16 took a transaction that its copy denied. A restore to that revision lacked the write, and the adoption could never be cut over.

**Cause.** etcd checks a transaction's rights as it applies it. Before 3.5.30 and 3.6.11 it skipped the lease and `prev_kv` of a put, and before 3.5.28 and 3.6.9 all nested transactions. The copy's etcd checks them all. Those bounds are from the releases' sources, but for 3.5.28, which is taken from its twin 3.6.9.

**Fix.** The operator tells the copy's leader what the old release left unchecked. That checks only the rest, and proposes a transaction that passes as root's. So members, the archive and earlier releases apply the entry as they always have. The check sees the right users, since a barrier comes first, a batch ends with any change of users, and a fed request is taken only right after the one before it.

**Not chosen.** To drop `prev_kv` in the operator, which leaves leases and nested transactions. To ask the old cluster for each outcome, since its history can't tell a denied transaction from a later one that writes the same.

**Tests.** `TestACopyTakesTheTransactionsThatAnEarlierEtcdAllowed`, which failed first, `etcddb` `TestATransactionBecomesRootsOnlyIfTheOlderReleaseAllowedIt`, `adopter` `TestABatchSaysWhatTheOldReleaseLeftUncheckedAndEndsWithAChangeOfUsers`, and the tester's case. `TestAdoptionRefusesWhatWouldBeLost` needs a copy that differs, so it now runs 3.5.16 under a later number.

**Cost.** One more entry in the copy's log for a batch with such a transaction, and a new field in `member/feed-copy`. A member of an earlier release is fed without it, and denies as before.

**What remains.** An etcd that does not behave as its number said at the start still makes its copy differ. One that has gained the checks, by a vendor's patch or an upgrade, now does so where it did not before: its copy takes such a transaction that it denied. Either is found as before. `TestACopysArchiveHasAWriteThatTheCopyAppliedDifferently` is the expected failure.
