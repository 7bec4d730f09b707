# A mirror that had answered was forgotten during the wait for another

**Found by** the model that reran a tester's case for [another fix](a-short-joiner-counted-again.md). An earlier rerun had lost a write in what may be the same way. Its log was not kept, and it was put down to load.

**How it showed.** Two volumes were at rest, and both keepers away. One keeper returned with a write that its volume had undone, and died 20 s later, while the decision still waited for the other. The cluster went on without the write.

**Cause.** A silent keeper's testimony is dropped, and only a decision marked a volume as short.

**Fix.** The wait marks it too, if the mirror is in force. One that a rebuild of the ledger left attaching can't stand in for its volume, so marking that volume would block a recovery that could keep the write.

**What remains.** That case after a rebuild.

**Test.** `TestAVolumeThatWasSeenBehindItsMirrorDuringTheWaitIsNoEvidence` fails without the fix. No rerun on real processes met this timing again, and no second tester has tried the fix.
