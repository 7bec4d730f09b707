# A former owner left a snapshot

**Found by** the fixer of [a former owner's segment](a-former-owner-left-a-segment.md), as what that left.

**How it showed.** A former owner that died just after an upload, or was of an earlier release, left a snapshot after the claim. A restore began from it, gave the former owner's keys, and replayed the claimer's segments on top of them.

**Cause.** A snapshot has no entries to compare, and a sound one of the former owner's may lie past the archive's end. So neither its key nor its writer told a late one from one that the claim had compared.

**Fix.** The note that a cluster agrees with the store now names the entry that was compared, and nothing is added until it is stored. A snapshot past that entry is refused as a base if anyone but the claimer stored it, and it was begun before the claim. A former owner asks whose the store is before it uploads one. If the snapshot has another installation's mark, 5 minutes are allowed for that one's clock. Where the note is an earlier release's, a snapshot is still refused if the archive has its entry under another term. That covers restores, trial restores, and recoveries and overrides from the store. The refusal names the snapshot, and an older base serves once that is moved away.

**Not chosen.**

| way | why not |
| --- | --- |
| Compare only terms | Two copies that each restarted once have the same. And with no archive there is nothing to compare |
| Go by the objects' times in the store | Moving a store changes them, and a snapshot that lands during the claim is compared, so it is sound |
| Leave such a snapshot out of every listing | An agent of ddde32ba or fa634de9 marks nothing, so it may be the claimer's own. With no archive, a restore would then silently give less |

**Cost.** One listing for each restore from a snapshot, and one read for each takeover.

**Two regressions,** which a model tester of the claim found in the first form of this:

- It allowed those 5 minutes for unmarked snapshots too. So it refused the claimer's own, if an agent of ddde32ba took one, and a rebuild from the archive stayed blocked. The wrong guess was that a former owner goes on for a minute, which holds only for segments.
- A store that was too full for the note was not pruned. It is now, as after a failed upload: `TestAStoreThatTakesNoAgreementIsStillPruned`.

**Later.** An unmarked snapshot was still taken if its time was after the claim, since the claimer could have agents that mark nothing. Release 0.2 refuses such agents, so its agreement says that all of its snapshots are marked. And a claim now begins [a branch](../decisions/one-journal-and-branches.md), which leaves a late snapshot out of every listing.

**Open.** A claim at version 0.1, or with the ledger down, begins no branch. Only the agent that restores checks then, so `plan` and `restore` still point to a snapshot that is refused, and an override from it does not open. The expected failure is `TestASnapshotThatWouldBeRefusedIsNotOffered`.

**Tests.** `backup` `TestNoRestoreBeginsFromASnapshotThatAFormerOwnerLeft`, which was an expected failure and has four more cases, and `TestASnapshotThatNoFormerOwnerCanHaveLeftIsRestored`; `agent` `TestNoRestoreTakesASnapshotThatCameAfterTheComparison`.
