# An override ignored the mirrors and the archive

**Found by** a model tester of overrides.

**How it showed.** Every volume of a cluster was destroyed while its keepers were off, and a person overrode from the backup. The keepers came back seconds before the opening: in one case while the override waited out the lease, in the other after its decision. Both times the cluster opened without 30 of 30 acknowledged writes, which the mirrors and the archive had.

**Cause.** "Can it be recovered with no loss?" was asked in two places. The recovery's own question skipped the archive whenever an override was on record. The override's question never tried the archive at all.

**Fix.** Both ask `judgeClosed`. The archive is skipped only for a restore, a `keep`, or an override that follows a failed recovery from the store. Without that last exception, a bad snapshot would make every override lapse for good.

Three more things were needed:

- A store that can't be listed looked the same as one with nothing. The opening now waits for a listing that succeeded, if the mirrors lack only a base.
- The store is asked about the record from before the override, whose history the mirrors belong to.
- A recovery from the archive waits if only the record says that the closed generation never opened. After a lapse that held the cluster down while its old volumes were out of reach, and a second override would then have lost the writes. A lapse is on record, so it no longer counts as such a generation.

**Cost.** An override stays shut for as long as the store can't be listed, if a majority's mirrors are back. It needed the store to open anyway.

**Tests.** `plan` `TestAnOverrideGivesWayToMirrorsAndTheArchive` and `TestAnOverrideStaysShutUntilTheStoreSaysThatItCannotHelpTheMirrors`. The seeded blow "mirrors return after an override's decision" catches the old rule.
