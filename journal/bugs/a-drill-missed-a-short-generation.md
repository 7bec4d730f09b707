# A drill missed a short generation

**Found by** a run of CI at a load of about 300. `TestTheFreshestVolumeHasABadPage` waited three minutes for a recovery to be decided. No write was lost.

**Cause.** The drill, not the product. The operators' logs show that generation 2 was decided, and closed 150 ms later for its source's bad page, as the test intends. No poll fell in between, and the drill read
any closed generation as a recovery that was still to be decided. So it never brought back the volume that the cluster rightly waited for.

**Fix.** A closed generation that is later than the one before the fault counts as decided. The test's limits, workload and checks are unchanged.

**Test.** `TestRecoveryPhases`.
