# A lone voter took its own disk for an old copy

**Found by** `TestCrashesAccuseNoHonestDiskAndLoseNoDecision`, on a starved machine. An operator that had taken the ledger over was killed. On its return it said that the store had a revision which it lacked, and retired its replica. The ledger was down for 40 s, until another took over.

**Cause.** A commit index is saved only with a later entry. Raft holds a new leader's reads back until it has committed in its own term, but not if it is the only voter. So a read during that leader's first sync missed the last write.

**Fix.** The ledger's lone voter answers no read, its own or a learner's, until it has applied an entry of its term (`etcdhooks.GuardLoneReads`).

**Cost.** Each round of reads asks Raft for its status.

**Test.** `TestALoneVoterThatRestartsReadsNoOldCommitIndex`.
