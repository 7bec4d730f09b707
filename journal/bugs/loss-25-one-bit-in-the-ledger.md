# loss-25: one bit in one ledger replica emptied a cluster

**Found by** a model tester of the control plane.

**How it showed.** A flip in one replica made a record say that its cluster had never opened. At the next loss of quorum that operator began the cluster again,
empty, and deleted its volumes.

**Cause.** The ledger's rows had no checksum, and the planner asked no volume before it began a first generation again.

**Fix.** The ledger runs on [the checked backend](../decisions/the-ledgers-floor.md#the-ledgers-own-database), and a damaged replica rejoins from the others. A first
generation is not begun again while its volumes are unread.

**Tests.** `TestAReplicaWithOneAlteredByteIsReplaced`, `TestABitOfAnyStoredValueIsRightOrRefused` and `TestRule16AFirstGenerationIsNotBegunAgainUnread`.
