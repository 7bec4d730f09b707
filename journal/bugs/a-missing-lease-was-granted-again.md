# Granting a missing lease's ID made the copies differ

**Found by** a model tester of the clients.

**How it showed.** An imported key named [lease 7, which had no row](a-key-whose-lease-is-missing.md). A tenant granted 7, a member restarted, and the tenant revoked 7.
That member answered revision 4 and no key, the others revision 3 and the key, and the cluster was `Disputed`.

**Cause.** A grant attaches no key. A boot or a snapshot's install attaches every key whose lease exists.

**Fix.** A grant attaches them too, in a member and in a tail that is applied outside one. What is attached then follows from the database alone, whenever it was loaded.
The missing IDs come from the error that etcd logs as it loads such a key, since its first load can't be intercepted. Only a grant of one of those looks for keys.
A tail of stock etcd's is applied as stock etcd would, or its later revisions would shift.

**Not chosen.** Mending the keys at import misses clusters that are imported already. Refusing the grant would fail later puts in logs that hold one.

**Cost.** The first such grant [reads every key](many-missing-leases-stalled-a-replay.md) while the applier waits. A log of the last release that holds both the grant and the revocation now replays with the deletion.
It had no one result before either.

**Tests.** `member` `TestEveryMemberGivesALeaseTheKeysThatNamedItWhileItWasMissing`, which also fails if etcd rewords that error, and `etcddir` `TestATailRevokesAKeyWhoseLeaseWasMissingAsAMemberDoes`.
