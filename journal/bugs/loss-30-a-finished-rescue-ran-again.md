# A finished rescue ran again

**Found by** a model tester of the standalone tools.

**How it showed.** With its `--out` empty or gone, the same command said Safe and made a second, stale cluster beside the live
one.

**Cause.** A seal knew its successor only by path, so a finished rescue passed for a killed one. `import` had the same flaw, by
cluster name and fleet path.

**Fix.** Each rescue has a random attempt, in the old seals and in the seal of `--out`. Only a rerun that finds that seal there
carries on. An import's attempt is the fleet's ID, and is erased from the seals once the cluster is recorded. `unseal` also
follows a rescue of a rescue.

**Test.** `TestAFinishedRescueDoesNotRunAgain`, `TestAFinishedImportDoesNotRunAgain`, `TestUnsealFollowsARescueOfARescue`.

**Tried and left.** Marking a rescue's seals as finished after it publishes would leave a window in which a kill reopens the bug.
