# `erase` destroyed a restore under way, which could then not be repeated

**Found by** a model tester of backups and restores.

**How it showed.** `erase --uid imported` exited 0, the cluster was blocked, and the `restore` that `plan` advised was refused.
`--wait 0` had already said that the keys were back.

**Cause.** `erase` guarded only an import's snapshot. A restore was refused for any generation that had yet to open, even a
blocked one.

**Fix.** `erase` guards the snapshot of an override and of a generation that has not opened. A blocked one can be restored. For a
cluster that a rebuild could not prove, `plan` advises `--as`, and `override` no longer points at a restore that would be refused.

**Test.** `TestTheSnapshotOfARestoreUnderWayIsNotErased`, `TestAGenerationThatIsBlockedBeforeItOpensCanBeRestored`.
