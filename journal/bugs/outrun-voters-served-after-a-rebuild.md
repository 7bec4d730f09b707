# Voters that a later generation outran served on after a rebuild

**Found by** a model that read the planner, and shown on real processes by the model that fixed it.

**How it showed.** A copy of a fleet ran generation 1, and its ledger was rebuilt. The archive had the original's generation 2, so the rebuild blocked the cluster. Its three voters went on acknowledging writes for as long as the test waited.

**Cause.** A block only stops the ledger's leases, and voters that are all in touch renew each other's. Only a few causes had them sealed.

**Fix.** The planner seals each running member of an unproved record if the record, a backup, a mirror or the archive has a later generation, or if a copy had a commit that no member's log has.

**Two attempts that showed nothing.** If the store has the record of a restore, the old volumes are retired, and were sealed for that. If an earlier rebuild had skipped the later number, [the comparison with the store](a-rebuild-passed-over-the-archives-end.md) seals them.

**Cost.** A forged later backup now stops the cluster at a rebuild, as it does at any other time.

**Tests.** `acceptance` `TestVotersThatALaterGenerationOutranTakeNoWritesAfterARebuild`, which fails without the fix, and `plan` `TestVotersThatWereOutrunAreSealedWhileTheRecordIsUnproved`. It has no seeded form.
