# Two backups at once cut the retention short

**Found by** a model tester of the operator's tools.

**How it showed.** With `retention: 15s` and two `backup` commands at once, the store reached back only 13 s, in 12 of 22 rounds. By default up to an hour would go.

**Cause.** One listing turned the retention into a count of snapshots, and two later listings applied it. A snapshot that came between them pushed the needed one out. So did one with a bad record, which only some listings counted.

**Fix.** One listing names the oldest snapshot that is needed, and only what is staler is deleted.

**Test.** `backup` `TestNoOtherSnapshotPushesOutTheOneThatRetentionNeeds`, which failed before.
