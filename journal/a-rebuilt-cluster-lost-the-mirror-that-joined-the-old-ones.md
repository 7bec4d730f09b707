# A rebuilt cluster lost the mirror that joined the old ones

**Found by** a model tester of fixes. It is left from [an earlier fix](a-rebuilt-cluster-had-no-base.md).

**How it showed.** With the store taking no uploads, a cluster was rebuilt from the archive. Its source was replaced, or the keeper of the source's mirror paused for 3 s. It then lost every volume again,
and was blocked as `no-base`. The old mirrors ended at entry 29, and the new ones began at 39 or later. `salvage` prints the writes.

**Cause.** Joiners take a snapshot, so only the source's first mirror reaches back to the old ones. Its successor begins at the members' floors, and the mirror of a member that has left is dropped.

**Fix.** Until the store has a snapshot of that history, a successor of the source's mirror is told to begin at the old mirrors' end, and the mirror stays in force after the source has left.

**Wrong guess.** That second half was first thought to need a new state, for a mirror that is no evidence. It needs none: a member that is removed has released nothing, so its mirror still holds all that it promised.

**Cost.** One more mirror keeps its room, and holds up a drain of its keeper, while the store is down.

**What remains.** A successor gets only what the source has in memory, which a restart or some thousands of writes can cut short.

**Tests.** `plan` `TestARebuiltClusterKeepsAMirrorThatJoinsTheOldOnes`, which was an expected failure, and `TestTheMirrorOfARebuiltSourceOutlastsItUntilThereIsABase`;
`acceptance` `TestARebuiltClusterOutlivesItsSourcesMirrorOrItsSourceBeforeItHasABase`.
