# What a snapshot carried along, and left behind

**Found by** model testers, as leads from reading the code.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A cluster from `restore --as` had its parent's note of what an override kept. After its own override from a backup, `salvage` could go by those revisions | The note names only a generation, and the new cluster's begin again at 1 | A source that is made from a snapshot drops the note | `TestASourceFromASnapshotForgetsWhatAnotherOverrideKept` |
| A restore's snapshot stayed under `imported/` for good if a recovery came before the next backup | Only the record's last origin named it | The certificates of the generations up to the open one are read too | `TestARestoresSnapshotIsDroppedThoughARecoveryHasFollowedIt` |
| Stock etcd on a rescued directory ended a long lease early | Without its feature gate, etcd renews a lease only to its checkpoint, and never clears that | `rescue` applies the log and drops the checkpoints, if an etcd 3.7 left any | `TestARescuedDirectoryHasNoCheckpoint` |

Checkpoints in a snapshot [have their own fix](a-snapshot-had-checkpoints.md).
