# What a snapshot carried along, and left behind

**Found by** model testers, as leads from reading the code.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A cluster from `restore --as` had its parent's note of what an override kept. After its own override from a backup, `salvage` could go by those revisions | The note names only a generation, and the new cluster's begin again at 1 | A source that is made from a snapshot drops the note | `TestASourceFromASnapshotForgetsWhatAnotherOverrideKept` |
| A restore's snapshot stayed under `imported/` for good if a recovery came before the next backup | Only the record's last origin named it | The certificates of the generations up to the open one are read too | `TestARestoresSnapshotIsDroppedThoughARecoveryHasFollowedIt` |
| Stock etcd on a rescued directory ended a long lease early | Without its feature gate, etcd renews a lease only to its checkpoint, and never clears that | `rescue` applies the log and drops the checkpoints, if an etcd 3.7 left any | `TestARescuedDirectoryHasNoCheckpoint` |

**Still open: checkpoints in a snapshot.** A member streams its database page by page, while it proves those same pages. To change a row it would need a whole second copy on its
volume for each download, which is not sized for that. Keeping checkpoints outside the lease's row would hide them from etcd's own lessor, and change what every copy hashes.
`TestASnapshotHasNoCheckpoint` is an expected failure. What `restore` and `import` make has none.
