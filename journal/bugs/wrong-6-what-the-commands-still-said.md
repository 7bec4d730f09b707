# What the commands still said wrongly (wrong-6, wrong-7)

**Found by** model testers of the commands and the console. Each claim was tried again on a running fleet, and most no longer held.

**What was left.** The banner said "No incident" while the state of clusters was unknown, as in the first second of a zone's loss. `plan` said that a cluster recovers by itself, right under "no missing volume would be enough". An override of a paused cluster did not say that it waits for the pause.

**Cause.** Each was a sentence that was printed whatever the state.

**Fix.** The banner, which the console shares, counts the unknown clusters. `plan` offers waiting only where that can help. `override` names the pauses, as `delete` does.

**Tests.** In `cli`: `TestTheBannerSaysNoIncidentOnlyIfEveryClusterIsKnownToTakeWrites`, `TestAPlanPromisesNoRecoveryThatWaitingCannotBring` and `TestAnOverrideNamesThePauseThatHoldsIt`.
