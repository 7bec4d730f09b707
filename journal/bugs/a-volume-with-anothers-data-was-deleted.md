# A volume with another's data was deleted

**Found by** a model that read [every step that can't be undone](../decisions/every-irreversible-step.md). A planner test then showed it.

**Cause.** A volume whose manifest names another volume is no evidence, so its member is replaced. Once retired it counted as holding nothing of its own, and was deleted unread. After two volumes' contents are
exchanged, it holds a sound copy of this cluster or of another, perhaps the last with some writes.

**Fix.** It is kept until its cluster is deleted, as one that can't be read is. Comparing it was considered, but an agent gives no rows of a volume that is not the one asked for, and another tenant's data has nothing here to be compared with.
The fix was first turned down for its cost, which stands: the volume holds its place, and on plain hosts a drain names it and does not move it.

**Then.** [A deletion destroyed such a volume](a-deletion-destroyed-anothers-copy.md), and [`explain` spoke of an override](explain-spoke-of-an-override.md) for it.

**Test.** `TestARetiredVolumeWithAnothersManifestIsKept`, which was an expected failure before the fix. The drills that swap and copy volumes pass unchanged.
