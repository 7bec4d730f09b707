# A test's cut missed the log

**Found by** a run of CI at a load of about 220. In `TestTwoBadVolumesBlockWithTheTrueReason`, two members whose logs should have been cut back started, and their cluster served. No write was lost.

**Cause.** The test, not the product. The first fear was a rollback that went unnoticed. But the files' times show that both logs had begun a second segment 5 s before the members restarted. The test took the length of the first
segment at its earlier copy, and cleared the newest one from there, where it held nothing yet. So the volumes were sound.

**Fix.** The cut removes the segments that were begun since, and then shortens the one that the earlier copy ended in. The test's limits, workload and checks are unchanged.

**Test.** `TestALogIsCutBackAcrossItsSegments`.
