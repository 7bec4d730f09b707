# `--latest` was only the last listed revision

**Found by** model testers of backups, and of the backup store.

**How it showed.** After a lost site, `restore --all --latest` exited 0 with 1 of 139 keys where a segment was missing, and with none of 36 keys that four whole segments held. Both times the record said that no lost write was known.

**Cause.** The command took the end of the last listed era for the end of the cluster. It did not look past a gap. And each segment of a backlog but the last is named for the revision before it, since nothing counts revisions until they are applied.

**Fix.** The operator finds the end. It compares the furthest chain with every segment, snapshot and record, sound or not. If any is later, it refuses and prints the command that accepts the loss, and the override counts that loss. Where the last segment may hide revisions, the agent replays to an entry and not to a revision. A running cluster archives first, so `--latest` has its last seconds too.

**Dropped.** Restoring to the last listed time, which needs no new field. Segments can share a time, and leaders' clocks differ.

**Cost.** A listing reads the newest segments twice.

**Tests.** `backup` `TestAnEndingShowsWhatLiesPastAGap`, and `acceptance` `TestTheLatestOfALostSiteIsAllThatTheStoreShows`.
