# A lost ledger's late delete destroyed an override's source

**Found by** the seeded simulation (seed 21459 of "ledger lost with a site"), while it searched for a seed to catch a weakened rule.

**How it showed.** An operator asked the scheduler to delete a retired volume, and the call was delayed for 30 s. Meanwhile the ledger and every voter's volume were lost. After the
rebuild, a person's override made that volume the source, and the call then destroyed it. Four other copies existed by then. A few seconds earlier there would have been none.

**Cause.** The record marks a volume as being deleted before the call, so that it is never a base. That mark is lost with the ledger. The call's only precondition is the
volume's version at the scheduler, which a rewrite does not change.

**Fix.** Before it reads any volume, a rebuild has the scheduler raise every version, and wait for the deletions that have begun. The wait matters: the simulated scheduler checks the
version first and then spends the call's latency. On plain hosts and Kubernetes a deletion runs inside an operator, first writes to the ledger and ends in 10 s, so there is nothing to void.

**Tried and left.** A mark on the volume before the call would cost the override its last copy. A new version at each look of a blocked cluster would void the override's own moves every 3 s.

**Cost.** One new call of the scheduler, which must be of this release for a rebuild to finish.

**The search itself.** Fixes to the planner had moved the draws, and that weakened rule then went uncaught for 21,458 seeds. It now has a blow of its own, "override erased", which
catches it in 6 of 400.

**Tests.** `TestALostLedgersLateDeleteSparesAnOverridesSource`, `TestARebuildVoidsTheOldLedgersCallsBeforeItCountsOnAVolume` and `TestNoDeletionTakesEffectAfterCallsAreVoided`.
