# After a compaction at revision 0, `HashKV` hashed no keys

- **Found by** a model tester of [the earlier fix](a-compaction-at-zero.md).
- **How it showed.** After `Compact(0)`, `HashKV` for the current revision gave the hash of an empty store, whatever was written. A member that joined later gave the right one, so equal copies looked unequal. `verify` does not use it, and passed.
- **Cause.** etcd 3.7.4 keeps the hashes of its last ten compactions by revision, and looks there before it takes 0 for the current one.
- **Fix.** A reply for revision 0 is asked for again, with the current revision.
- **Test.** `member` `TestHashKVHashesTheCurrentKeysAfterACompactionAtZero`.
