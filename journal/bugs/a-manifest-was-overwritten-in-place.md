# A manifest was overwritten in place

**Found by** a model that reviewed the limits. It was not shown on a real disk.

**How it shows.** A power cut during a freeze or a carry tears a sector, and the survivor's manifest is damaged.

**Cause.** Those two overwrote the manifest's one sector, to save a sync.

**Fix.** They exchange the file, as every other write of it does.

**Cost.** One more sync in each, which was [under 2 ms](../decisions/the-path-of-a-recovery.md).

**Test.** `volume` `TestAManifestIsNeverOverwrittenInPlace`.
