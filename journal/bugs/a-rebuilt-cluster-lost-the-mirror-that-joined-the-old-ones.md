# A rebuilt cluster lost the mirror that joined the old ones

**Found by** a model tester of fixes. It is left from [an earlier fix](a-rebuilt-cluster-had-no-base.md).

**How it showed.** With the store taking no uploads, a cluster was rebuilt from the archive. Its source was replaced, or the keeper of the source's mirror paused for 3 s. It then lost every volume again,
and was blocked as `no-base`. The old mirrors ended at entry 29, and the new ones began at 39 or later. `salvage` prints the writes.

**Cause.** Joiners take a snapshot, so only the source's first mirror reaches back to the old ones. Its successor begins at the members' floors, and the mirror of a member that has left is dropped.

**Fix.** Until the store has a snapshot of that history, a successor of the source's mirror is told to begin at the old mirrors' end, and the mirror stays in force after the source has left.

**Wrong guess.** That second half was first thought to need a new state, for a mirror that is no evidence. It needs none: a member that is removed has released nothing, so its mirror still holds all that it promised.

**Cost.** One more mirror keeps its room, and holds up a drain of its keeper, while the store is down.

**What remained,** until [released mirrors were kept](../decisions/a-bridge-into-a-new-history.md). A successor gets only what the source has in memory, which a restart or some thousands of writes can cut short.

**An attempt at that, which failed.** The source's released mirror stayed on record and with its keeper, and a recovery could take a tail from it. That took four changes, one of them to the rules of evidence.
The planner then told the member of the release at every look, and always took the cluster's mirrors to be due. Mending both would still help only if that keeper returns. If it does not,
the entries are only in the source's log files, which a member holds for 2 minutes, and from which no mirror can be filled. Filling from those changes the path of every save, and was not tried.

**Tests.** `plan` `TestARebuiltClusterKeepsAMirrorThatJoinsTheOldOnes`, which was an expected failure, and `TestTheMirrorOfARebuiltSourceOutlastsItUntilThereIsABase`;
`acceptance` `TestARebuiltClusterOutlivesItsSourcesMirrorOrItsSourceBeforeItHasABase`.
