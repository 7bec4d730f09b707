# A deleted cluster's values stayed on a volume with no manifest

**Found by** a model fixer of [a sibling](a-deletion-destroyed-anothers-copy.md), by reasoning.

**How it showed.** One cluster kept a volume with another's data, and that volume had lost its manifest. The other cluster was deleted, and the volume stayed for good.

**Cause.** A look learned a volume's owner only from its manifest.

**Fix.** For such a volume the agent shows the IDs in its log. The etcd cluster's ID is a hash of a UID and a generation, so the operator tries each deleted cluster's UID on it. On a match the volume is destroyed in that cluster's name,
and the agent reads the log again under its lock first. Only a volume that is already kept or doomed is asked about.

**Cost.** Each look at a cluster with such a volume reads the ledger's list of deletions, and computes up to 64 hashes for each.
The log is taken to speak for the database beside it, as it already was before any deletion.

**What stays.** The volume is kept if its log can't be read either, if its member joined 64 or more generations after the etcd cluster was named, or if a rebuild found no note of the deletion.
Nothing then shows that a person ordered that data destroyed, and absence from the ledger is no such order (rule 18).

**Tests.** `reconcile` `TestAKeptVolumeWithNoManifestIsAskedWhoseLogItHolds` replaces the expected failure of that name in `plan`, since the look asks and the planner does not.
The other steps have `agent` `TestAVolumeWithNoManifestShowsWhoseLogItHolds`, `ledger` `TestADeletedClusterIsFoundByItsLog` and `plan` `TestAKeptVolumeWithNoManifestGoesWithTheOwnerOfItsLog`. It was not run on a fleet.
