# A former owner left a segment

**Found by** the fixer of [a former owner that wrote on](a-former-owner-wrote-on-after-a-claim.md), as what that left.

**How it showed.** A former owner that died just after an upload, or was of an earlier release, left a segment that went on from the same entry as the claimer's. A restore took the one with the lower term, and gave the former owner's keys.

**Cause.** Keys can't tell that from the repetition that a new leader makes, and nothing compared the contents.

**Fix.** In a store that was ever taken over, each replay first compares its segments with all that could take their place. One history has one committed entry at each index, so a difference proves two. It then refuses, and names both objects and who stored each. That covers restores and recoveries from the archive.

**Not chosen.** Passing over the segment that another installation stored. After a claim back, or a restore of the store's history, that one may be the right one. A note of where the claim found the store's end, which would condemn sound segments whenever a later note failed.

**What remains.** [A snapshot that is left in the same way](a-former-owner-left-a-snapshot.md) took another fix. A segment is still taken while the claimer has stored nothing beside it, which a restore's own flush ends if the cluster has a leader.

**Cost.** One listing for each replay. In a store that was taken over, one more, and a second download of segments that overlap.

**Tests.** `agent` `TestNoRestoreTakesASegmentThatAFormerOwnerLeft`, which failed first, and `backup` `TestAChainIsRefusedIfAFormerOwnerLeftOtherEntries`.
