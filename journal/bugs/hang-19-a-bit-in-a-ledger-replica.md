# hang-19: one bad byte in one replica stopped the ledger or a recovery

**Found by** a model tester of the control plane.

**How it showed.** A flip in one `replica.json` stopped all three replicas. A bad byte in one replica's row of floors kept a cluster from being recovered, and
no command said why.

**Cause.** Neither had a checksum. A seal that was read from the damaged file spread to the others, and an operator that could not read the row kept the cluster
in its share.

**Fix.** Both have [checksums](../decisions/the-ledgers-floor.md#the-ledgers-own-database), and a replica that fails one rejoins.
[Two more flips](hang-19-bits-of-the-ledger.md) were found later.

**Tests.** `TestAReplicaWithOneAlteredByteIsReplaced` and `TestEveryBitOfAManifestIsRightOrCalledDamaged`. They damage other rows than floors.
