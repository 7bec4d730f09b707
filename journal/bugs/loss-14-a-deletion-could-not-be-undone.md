# loss-14: a deletion could not be undone, and a namesake went back

**Found by** a model that tried the product as a new user.

**How it showed.** A young cluster that was deleted left no backup, and an older one only its newest. A cluster imported under the same name had a lower
revision, so a resumed watch silently missed events.

**Cause.** `delete` pruned the store and took no backup of its own. Nothing remembered the revision that a name had reached.

**Fix.** `delete` takes a last backup and removes none; `erase` does that. A namesake begins 10⁹ revisions past the old cluster, with its history compacted. See
[deleting a cluster](../../docs/tasks/create-clusters.md#delete-a-cluster).

**Test.** `TestADeletionLeavesItsBackupsAndANamesakeNeverGoesBack`.
