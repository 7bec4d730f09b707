# A restored cluster opened on two voters before their mirrors

**Found by** a model tester of backup and restore.

**How it showed.** The source of a restore lost its disk just after the first write. The cluster blocked in two tries of four, though the other voter had every write.

**Cause.** A generation that may not open alone attached its mirrors only in the pass that opened it. Until they aligned, [the earlier fix](hang-11-one-loss-after-a-recovery.md) did not hold.
New and imported clusters, overrides and rebuilds from the archive all open that way.

**Fix.** In a generation that begins with data, the mirrors are attached when there is a second voter, and the generation opens once they are in force. It does not wait if the policy wants none
or no machine can keep one, and it waits 5 s at most. That time runs with no quorum too: a keeper that is cut off stalls the voters, and would restart it for good.

**Tests.** `TestTwoVotersOpenOnceBothAreMirrored` and `TestTwoVotersOpenWhereNoMirrorCanBeHad`.

**Cost.** Such a generation opens later by the time that its mirrors take to align, or by 5 s if they can't. It is then as exposed as before.

**Still open.** A new, empty cluster opens as before: `TestANewEmptyClusterOpensOnceBothVotersAreMirrored` is expected to fail. The wait was tried there too, by
making `opensOnMirroredPair` true of it, and taken out again. With it, seed 441 of `TestChronicFaults` breaks "every wait ends": after a later recovery, with a slow
machine, a slow volume and a zone cut off, the cluster goes through learners for most of 900 s and still has a retired volume at the limit. The wait seems only to
move that seed's draws, so the slow healing is probably there without it. Its cause was not traced.
