# A namesake's first writes had no base

**Found by** a model tester of the tools.

**How it showed.** A cluster was deleted and applied again. What a client wrote in the second before its first snapshot could never be restored, though the archive had it.

**Cause.** Such a cluster begins 10⁹ revisions on, so the empty cluster is no base for its archive. Only overrides and imports stored one.

**Fix.** Before it opens, its first member uploads its database as a whole bridge, and the store gets its record. It counts only for the first history.

**Found on the way.** Pruning took a whole bridge for an abandoned upload once it was a day old, whatever the retention. It now goes when a snapshot in its place would.

**Not chosen.** To describe the base instead of storing it. An agent of an earlier release would replay from the empty cluster, with the wrong revisions.

**Tests.** `operator` `TestANamesakeOffersItsFirstDatabaseAndOpensWithoutTheStore`, `backup` `TestANamesakesFirstDatabaseIsABaseOnlyOfItsFirstHistory` and `TestAWholeBridgeIsKeptAsLongAsASnapshotWouldBe`, and the tester's case.

**Cost.** Two small uploads before such a cluster opens, or up to 10 s if the store hangs.

**What remains.** It opens without a base if the upload fails [or is late](a-late-base-gave-a-restore-later-writes.md), since an empty cluster has nothing to wait for. Its archive then begins with its first snapshot, as before.
