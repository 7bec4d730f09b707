# A former owner left a snapshot

**Found by** the fixer of [a former owner's segment](a-former-owner-left-a-segment.md), as what that left.

**How it showed.** A former owner that died just after an upload, or was of an earlier release, left a snapshot after the claim. A restore began from it, gave the former owner's keys, and replayed the claimer's segments on top of them.

**Cause.** A snapshot has no entries to compare, and a sound one of the former owner's may lie past the archive's end. So neither its key nor its writer told a late one from one that the claim had compared.

**Fix.** The note that a cluster agrees with the store now names the entry that was compared, and nothing is added until it is stored. A snapshot past that entry is refused as a base if anyone but the claimer stored it, and it was begun before or within 5 minutes of the claim. A former owner stops within one. Where the note is an earlier release's, a snapshot is still refused if the archive has its entry under another term. That covers restores, trial restores, and recoveries and overrides from the store. The refusal names the snapshot, and an older base serves once that is moved away.

**Not chosen.**

| way | why not |
| --- | --- |
| Compare only terms | Two copies that each restarted once have the same. And with no archive there is nothing to compare |
| Go by the objects' times in the store | Moving a store changes them, and a snapshot that lands during the claim is compared, so it is sound |
| Leave such a snapshot out of every listing | An agent of ddde32ba or fa634de9 marks nothing, so it may be the claimer's own. With no archive, a restore would then silently give less |

**Cost.** One listing for each restore from a snapshot, and one read for each takeover. If the claimer still has agents of those two releases, their snapshots of its first 5 minutes are refused too.

**Limits.** It takes the two installations' clocks to be within 4 minutes of each other, unless the terms differ. An agent of an earlier release checks nothing when it restores.

**Tests.** `backup` `TestNoRestoreBeginsFromASnapshotThatAFormerOwnerLeft`, which was an expected failure and has four more cases, and `TestASnapshotThatNoFormerOwnerCanHaveLeftIsRestored`; `agent` `TestNoRestoreTakesASnapshotThatCameAfterTheComparison`.
