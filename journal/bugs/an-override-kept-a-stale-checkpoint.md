# An override kept a stale checkpoint

**Found by** a model reader of etcd's source. A lease of 7,200 s had 600 s after an override.

**Cause.** The time left on a long lease is logged, and a renewal clears that with another entry. An override that loses the second
keeps the first, so the lease could end, and free its lock, while its holder trusted the renewal.

**Fix.** An override, or any other rewrite that applies the log itself, drops the checkpoints of the leases that it keeps (`etcddir/revoke.go`).

**Cost.** Such a lease may outlast its holder by one TTL.

**Test.** `TestALeaseThatAnOverrideKeepsHasItsWholeTTL`.
