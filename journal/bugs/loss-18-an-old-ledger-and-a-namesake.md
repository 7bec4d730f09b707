# loss-18: an old ledger deleted a namesake, and a rebuild reused revisions

**Found by** a model reviewer of the ledger's recovery, by reading. A model tester of the control plane reproduced both cases.

**How it showed.** A copy of the ledger from the middle of a deletion destroyed the volumes of a later cluster of that name. After a rebuild, an override gave
out revisions that clients had already seen.

**Cause.** Volumes of the two clusters had the same names. And only the ledger knew how far an earlier override had moved the revision.

**Fix.** [Names carry the cluster's tag](../decisions/namesakes.md), and [an old ledger stops](../decisions/the-ledgers-floor.md).
[Each volume and the store keep a copy of the record](../decisions/what-a-rebuild-may-assume.md), with its highest revision. Two faults that were only read went too: a
replica syncs the renames that install its data, and a new field no longer fails a volume manifest's checksum.

**Tests.** `TestNamesakesShareNoVolume`, `TestAVolumesCopyRestoresWhatOnlyTheLedgerKnew`, `TestTheNextGenerationAndRevisionAreAboveABackups` and
`TestAManifestFromBeforeAFieldWasAddedIsSound`. `TestTheRenamesOfAnInstallAreSyncedBeforeItsManifestIsWritten` checks the order of
the system calls with `strace`; it cuts no power.
