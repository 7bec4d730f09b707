# With `keep: 1`, a restore could not be undone

**Found by** a model tester of the backup store.

**How it showed.** With `keep: 1` and no `retention`, a second restore to what the first had given up exited 3 within seconds.

**Cause.** A restored cluster gets a snapshot after 15 s, and that one was all that the count kept.

**Fix.** Retention spares the generations that an override ended in the last 23 hours, which is what the default count spans. They are named by number, so no two clocks need agree.
A cluster's own `retention` still holds, since it may be there to have data deleted. To stop all pruning for that time would have been simpler, but could fill a store that was sized for one snapshot.

**Cost.** For 23 hours the store also holds what it had of the cluster at the override.

**Tests.** `acceptance` `TestARestoreIsUndoneThoughOnlyOneBackupIsKept`, and `backup` `TestWhatAnOverrideGaveUpIsSparedForAWhile`.
