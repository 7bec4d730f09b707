# A start tops its volume up from its mirror

**The problem.** A mirror that has more than its volume holds either a save that never ended or one that the disk has undone. Since [a start overwrote one](../bugs/a-start-overwrote-a-mirror-that-had-more.md),
such a member waited for an operator. That released the mirror once the others proved a quorum, or else recovered the cluster. Both throw away a state that is the member's own:

- A follower that had undone what its leader counted [crashed at each start](../bugs/a-follower-that-undid-a-write-crashed-in-a-pause.md).
- A majority that needed the member got a new generation, though nothing was lost.
- With no operator, it never started. In 3,000 seeds, 169 starts found a mirror ahead, so this is no rare path.

**The decision.** There is no need to tell the two cases apart. Finishing the save is right for both, since a member may always have done what it had begun to do.
The member takes the mirror's term, vote, commit index and entries, syncs them, and only then aligns its mirrors and takes part in Raft.

It refuses a mirror that is not a later state of its own: one with an earlier term or another vote, or one that would replace a committed or applied entry. Within a term a leader can replace a follower's
tail with entries of an earlier term, so a mirror that lags can have the higher last entry. The commit index comes too: without it a log could hold two changes of membership that are not known to be committed.

## How the entries get into etcd

etcd makes its Raft node while it boots, and the member hears its keeper only after that.

| option | |
| --- | --- |
| Ask the keepers before the boot | The log would be read twice, and a boot that takes a minute for 8 GB would wait for a dead keeper first |
| Write the log, and start the process again | A second boot, after most crashes of a mirrored member under load |
| Send Raft the entries as a leader would, as a carry does | No message restores a member's vote for itself, and it would name a leader that does not exist |
| **Write the log, and give etcd a new Raft node** | Chosen. It takes one sync. Four of etcd's settings are repeated, and a test compares them with etcd's own |

## What stays

A mirror that took a snapshot has a gap, which no log can fill, and a keeper can die before it has been read. The member then waits as before.

`Short` and `StillShort` stay in the record, though the first draft of this design meant to delete them. A recovery seals the mirror, so the member never starts beside it. If that recovery finds the volume
behind and the keeper then dies, those marks are all that keeps [the next decision](../bugs/a-second-decision-dropped-a-mirrors-write.md) from counting a volume that is known to lack a write.

**Tests.** `TestAFollowerThatUndidAWriteGoesOnUnderTheLeaderThatCountedIt`, `TestAWriteThatOnlyAMirrorHasIsPutBackOnItsVolume`, `TestAStartTopsUpItsVolumeAndItsOtherMirror` and
`TestAVolumeIsToppedUpOnlyFromALaterStateOfItsOwn`. The seeds check that no start takes anything from its mirror, or runs with more than its volume has.
