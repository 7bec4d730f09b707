# A deletion destroyed another cluster's copy

**Found by** a model tester of [the fix that keeps such a volume](a-volume-with-anothers-data-was-deleted.md). It exchanged the contents of two clusters' volumes, and deleted one cluster. That one's kept volume, with the other's data, was destroyed.

**Cause.** A deletion destroyed every volume on its cluster's record, whatever was on it.

**Fix.** The record notes whose contents a retired volume was seen with, since a deletion does not wait for an agent. While that cluster is on record and not being deleted, the volume is spared and the deletion is blocked.
It goes on when the volume is emptied or the other cluster is deleted. `--confirm-stopped` leaves the volume behind, as it does one out of reach.
Dropping the volume from the record at once was turned down: nobody would hear of it, and it would hold its place for good.

**Cost.** Such a deletion needs a person. The record has a new field, `stranger`, which is written only for such a volume.
A volume whose agent never showed its contents to the cluster's planner after it was retired is still destroyed unread, and so is one with the data of a cluster that is on no record here.

**Still open.** The deleted cluster's values stay on the other's kept volume. Destroying that was designed and not built: only a manifest says whose data it is, and a volume that was given just the manifest has the live cluster's database.
The expected failure is `TestADeletedClustersValuesLeaveAnothersKeptVolume`.

**Tests.** `plan` `TestADeletionSparesAKeptVolumeWithAnotherClustersData`, which was an expected failure, and `TestADeletionGoesOnOnceNoOtherClusterNeedsItsVolume`. The tester's case was run again on real processes, with each of the three endings.
