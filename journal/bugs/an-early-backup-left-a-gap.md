# An early backup left a gap

**Found by** a model tester of the clients.

**How it showed.** A cluster was adopted, imported or restored under a new name, took some writes, and was backed up within 3 s. The revisions between its seed and that backup could never be restored.

**Cause.** With a snapshot and no segment, the archive began at the snapshot unless the log had entry 0. It took all before for removed by retention, and a seeded log never has entry 0.

**Fix.** A log that still begins where its history did is archived whole, whether that was from nothing or from a seed.

**Cost.** A new leader of an idle seeded cluster uploads its short log again after retention has emptied the archive, as that of any other did.

**Test.** `agent` `TestAnEarlySnapshotCutsNothingFromASeededLog`.
