# A compaction at revision 0 split a cluster

**Found by** a model tester of the core.

**How it showed.** A tenant called `Compact(0)`, a member then joined by snapshot, and a transaction wrote a key and read at revision -1. The new member applied and
acknowledged it. The other two rejected it, so reads there lacked the key, until the comparison shut the cluster as `Disputed`. No fault was needed.

**Cause.** The checksums keep the last finished compaction in the digest, where 0 also meant none. etcd's none is -1, and it rejects a read below that number. A member that
had applied the compaction, or booted, had 0. One that installed a snapshot, or replayed a log for an override, was told none.

**Fix.** While both the begun and the finished compaction are 0, the stored row answers. `ResumeCompaction` has the same shorthand, but it at once compacts to a later revision, so no request sees it.

**Test.** `sums` `TestACompactionAtZeroIsNotTakenForNone`.
