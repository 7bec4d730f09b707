# An override chose the history that a restore had given up

**Found by** a model tester of the operator's tools, first by chance in a random run.

**How it showed.** Nine keys were deleted by mistake, and a restore in place brought them back. The new volumes were lost before the first backup. `plan` then
marked a volume that the restore had given up, and advised a `restore` to the end of that history. Both brought the mistake back, though the restored snapshot was in the store.

**Cause.** The snapshot was offered with term 0 and its old revision, so that it would not outrank a survivor. That made it look like a backup from before
the override, and any volume outranked it. Once a recovery had replaced the record's origin, it was not offered at all.

**Fix.** `evidence.Fallback` follows the certificates back to the generation that began from a snapshot, and offers that as what it became: the generation's
first entry, at the revision that it leapt to. The ordinary comparisons are then right for volumes, backups and the archive. `delete` names its freshest backup by the
same function. The operator's note of the store's listing ends when another generation opens. Calling term 0 "not superseded" would have been shorter,
and wrong after a second override.

**Cost.** A blocked cluster with no backup of its present history lists `imported/` too, and reads its certificates if that has a snapshot.

**Not done.** Mirrors and the archive are not replayed onto that snapshot, so an override still loses the writes since the restore. `salvage` prints what the mirrors hold.

**Tests.** `TestAnImportedSnapshotIsOfferedUntilTheClusterHasABackup`, which failed before, `TestARestoresSnapshotComesBeforeWhatItGaveUp` and `TestADeletionDoesNotAdviseWhatARestoreGaveUp`.
The tester's script now keeps the nine keys, by `override` and by the plan's advice.
