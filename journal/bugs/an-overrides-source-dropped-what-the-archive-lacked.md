# An override's source dropped what the archive lacked

**Found by** a model tester of the store's claims, who followed up a line that another tester had seen in the log.

**How it showed.** The store was away while a cluster was blocked and overridden. Afterwards a hundred revisions that the plan had guaranteed could not be restored to. With a sound store, an override within a second of the block cost up to 7 s of them. No key was lost.

**Cause.** [A blocked cluster's last entries](a-blocked-clusters-last-writes-were-not-archived.md) are asked of any copy, again and again. But the source's old log was set aside, where nothing looked, and was dropped at the opening. The other copies never returned. The entries were in the bridge, which no chain takes, since some may not be committed.

**Fix.** Before it stores the bridge, the operator asks the source for the guaranteed entries, and the agent reads them from the log that it set aside. The log also no longer calls an override's leap a gap.

**A wrong first try.** It read the guarantee from the record's override, which is cleared once the generation has begun. So it did nothing, and the tester's script said so. The origin has the same two numbers.

**Cost.** An override waits for that upload, for up to 30 s. It used to upload the same entries as its bridge.

**What remains.** The upload has three tries, as the bridge has, since a store that is full must not keep a cluster down. An agent of an earlier release gives nothing.

**Test.** `TestAnOverridesSourceArchivesItsLastWritesBeforeItDropsThem` failed without the fix. Both forms of the tester's script now pass.

## An unproved or disputed cluster

**How it showed.** That fix asked only a source that stores its entries as a bridge. One that stores its whole database was not asked: after a dispute, a rebuild of the ledger, or with an altered row. Its last revisions could then not be restored to, unless another copy returned.

**Fix.** Every source is asked. The log is the same in each of those cases, and the agent still checks that it goes on from the store's last entry. The unproved clusters that [the tries in the background leave out](a-plan-with-no-guarantee-archived-nothing.md) are left out here too, since their entries may be of another history.

**Cost.** These overrides also wait for up to 30 s.

**Tests.** `operator` `TestEveryOverridesSourceIsAskedForItsTailUnlessThatMayBeAnotherHistory`, and `acceptance` `TestADisputedClustersSourceArchivesItsLastWritesBeforeItDropsThem`.
