# A lost ledger's late delete destroys an override's source

**Found by** the seeded simulation (seed 21459 of "ledger lost with a site"), while it searched for a seed to catch a weakened rule. **Open.**

**How it showed.** An operator asked the scheduler to delete a retired volume, and the call was delayed for 30 s. Meanwhile the ledger and every voter's volume were lost. After the
rebuild, a person's override made that volume the source, and the call then destroyed it. Four other copies existed by then. A few seconds earlier there would have been none.

**Cause.** The record marks a volume as being deleted before the call, so that it is never a base. That mark is lost with the ledger. The call's only precondition is the
volume's version at the scheduler, which a rewrite does not change.

**What would fix it.** Either the mark goes on the volume before the call, or a rebuild has the scheduler raise every volume's version. The first costs the override its last
copy, and the second needs a new call of every platform. Neither is built. On plain hosts and Kubernetes a deletion runs inside an operator and first writes to the ledger, so only the
simulated scheduler can hold a call for that long.

**The search itself.** Fixes to the planner had moved the draws, and that weakened rule then went uncaught for 21,458 seeds. It now has a blow of its own, "override erased", which
catches it in 6 of 400.

**Test.** `seeded` `TestALostLedgersLateDeleteSparesAnOverridesSource`, an expected failure.
