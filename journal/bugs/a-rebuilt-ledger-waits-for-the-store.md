# A rebuilt ledger waits for the store

This bug is open, and no safe fix exists. It is the cost of [three fixes](a-rebuild-went-on-without-the-store.md), and of [a fourth](a-rebuild-trusted-an-unsealed-mirror.md).

**Found by** a model that compared those fixes with the promises, and by two independent scripts whose set-up they broke.

**How it shows.** After a rebuild, no cluster is repaired or recovered until the store has been read and written. A mirrored cluster that lacks one volume is blocked even then.

## What was tried

The best case for the volumes is that every voter and every mirror was read, none is sealed, and no machine is silent. We let just that case go on without the store. The seeded simulation refuted it within 15 seeds, in two ways: it reopened a generation that an override had replaced, and it undid a deletion. It is now a weakened form under rule 16.

## Why no rule will do

A rebuild sees only what it reads, so it must treat two pasts alike if they leave the same disks in reach. Take a cluster to which nothing has happened. Each of these pasts leaves its voters and mirrors exactly as that does, and only the store tells it apart.

| past | why no volume shows it | what going on would do |
| --- | --- | --- |
| Its machines were cut off. An override went on from a backup elsewhere, and those machines are now off | An override needs no old volume. On hosts and Kubernetes the list of machines was lost with the ledger, so nothing names the new ones | Serve without the writes that were acknowledged since |
| It was deleted while paused, or while its machines were away | The order waits | Undo the deletion |
| The fleet is a copy, and its original wrote on | The copy's disks are sound | Serve without those writes |
| An earlier rebuild decided a generation, on volumes that are now away | It left no mark yet | Give two histories one term, at the next recovery |

Any state that the volumes can be in while they prove a generation is also the end of the second past, so no narrower rule helps. The first three harm even a rule that only repairs and begins no generation, since a repair renews the leases of the majority that should have stopped.

An operator's disk that is proved current by all places but the store would rule out the first two. That is a takeover, which already needs neither a rebuild nor the store.

For the missing volume, the twin is a voter that went on alone from a mirror whose keeper then went back. `TestARebuildRevivesNoMajorityThatAnUnreadVoterReplaced` has the same findings as a cluster with one member down. To go on is to trust that no keeper's disk has gone back, which lost writes in the simulation.

**What holds meanwhile.** A cluster serves on while all of its voters are in touch, and goes on by itself when the store or the volume returns.

**Tests.** `restate` `TestAClusterWhoseVotersAndMirrorsWereAllReadGoesOnWithoutTheStore` and `TestAMirroredClusterThatLacksOneVolumeGoesOnAfterARebuild` are the expected failures.
