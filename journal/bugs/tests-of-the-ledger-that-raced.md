# Tests of the ledger that raced

**Found by** CI, where each failed now and then.

**`TestSealsStopALedgerWithAQuorumUntilItOutbidsThem`** said that a sealed ledger had answered, which would mean two writers. With the chains printed, it failed once in 124 runs: two chains had the seal, the answering operator's had none, and a survivor's second reading gave no seal. That operator had begun its chain after the test's listing. So the store was not sealed, and no survivor would have counted it. The test now reads its seals again, as a survivor does. `TestAChainThatMissedTheSealKeepsTheStoreFromCounting` has the race by itself.

**The tests of old copies** met a takeover on a busy host. The first guess was [the checks that a takeover skipped](a-takeover-went-on-from-a-fork.md), but two sound paths lead there too. The tests killed the operators in turn, so the last could take over, and a copy from before a takeover only waits. They also left each operator's holder as it was, from which a slow starter rightly brought its copy up to date. They now kill the operators together and remove those holders. If there was a takeover even so, they require every replica to wait.

**`TestAnUnprovedClusterWaitsForItsVolumes`** needed two volumes to stay unread, and raced the operators, which fetch them. They are now out of reach until the block has been seen.

**`TestAReplicaWithOneAlteredByteIsReplaced`** looked for a comma that a manifest has only after the first exchange.
