# A restored cluster opened on two voters before their mirrors

**Found by** a model tester of backup and restore.

**How it showed.** The source of a restore lost its disk just after the first write. The cluster blocked in two tries of four, though the other voter had every write.

**Cause.** A generation that may not open alone attached its mirrors only in the pass that opened it. Until they aligned, [the earlier fix](hang-11-one-loss-after-a-recovery.md) did not hold.
New and imported clusters, overrides and rebuilds from the archive all open that way.

**Fix.** In such a generation, the mirrors are attached when there is a second voter, and the generation opens once they are in force. It does not wait if the policy wants none
or no machine can keep one, and it waits 5 s at most. That time runs with no quorum too: a keeper that is cut off stalls the voters, and would restart it for good.

**Tests.** `TestTwoVotersOpenOnceBothAreMirrored` and `TestTwoVotersOpenWhereNoMirrorCanBeHad`.

**Cost.** Such a generation opens later by the time that its mirrors take to align, or by 5 s if they can't. It is then as exposed as before.

**New clusters.** At first an empty cluster did not wait: with the wait, seed 441 of `TestChronicFaults` failed. That was
[a fault of its own](a-mending-cluster-went-round-in-circles.md), which the wait had only moved the draws onto. New clusters now wait too, at the same cost.
`TestANewEmptyClusterOpensOnceBothVotersAreMirrored` shows it.
