# wrong-15: an override gave one revision two values

**Found by** a model tester who checked clients' records across partitions and overrides. A deposed leader's unreplicated write came back at the revision of a lost, acknowledged one,
so a compare-and-swap on the lost version succeeded.

**Cause.** The rewrite applied the source's whole log at the old revisions, and only then leapt. `rescue --accept-data-loss` shared that.

**Fix.** The log is still applied at the old revisions, since its comparisons depend on them. The rows past the last entry known to be committed then move, in order, above the leap, with
their creation revisions. Dropping that tail would be simpler, but it often holds acknowledged writes: a follower learns of a commit late.

**Cost.** Such a write has another revision than its client was told, so a compare-and-swap on it fails once.

**Test.** `etcddir` `TestWritesThatMayNeverHaveCommittedGetRevisionsThatNobodySaw`. Three older tests expected the old revisions for a tail that nobody had committed. They now say that it was.
