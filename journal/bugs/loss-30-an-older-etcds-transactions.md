# `import` dropped writes that an older etcd allowed

**Found by** a model tester of the standalone tools.

**How it showed.** 8 of 10 acknowledged keys after an import from 3.6.4 with auth on.

**Cause.** The log's tail was applied with today's permission checks, which also cover nested transactions and a put's lease and
`prev_kv`.

**Fix.** For a cluster before 3.7, a transaction that today's rules deny and the older ones allow is refused before anything is
sealed, with the way on. `rescue` does the same where it applies the tail itself.

**Test.** `TestATransactionThatOnlyAnOlderEtcdAllowsIsNotDropped`, on stock 3.5.16.

**Tried and left.** Applying it by the older rules would keep a write that a patched 3.5 denied, and no file has the patch
release. Refusing every denied entry would stop ordinary imports.
