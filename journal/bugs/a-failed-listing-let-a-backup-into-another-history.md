# A failed listing let a backup into another history

**Found by** a model tester of new fixes, as a lead.

**How it showed.** The store had another copy's history of a cluster, and its archive could not be listed. `backup` stored a snapshot beside that history.

**Cause.** An agent went on after any failure to compare, so that one unreadable object would not stop every backup.

**Fix.** It goes on only if the store shows that no other history was ever noted for the cluster, and that no takeover awaits a comparison.

**Test.** `agent` `TestNoSnapshotJoinsAnotherHistoryWhileTheArchiveCannotBeListed`.
