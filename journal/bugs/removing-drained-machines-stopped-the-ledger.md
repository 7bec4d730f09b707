# Removing drained machines stopped the ledger

**Found by** a model tester of the manual. Twelve machines were drained onto three, shut down and removed. Every command succeeded, and the ledger decided nothing until a rebuild.

**Cause.** A drain moved volumes and mirrors, but a machine kept the ledger's floor and its seat as a warden. A change of the places needs two of the old ones, and `machines remove` revoked the only machines that could have given that.

**Fix.** Drained machines hold a floor or a seat only where too few others can. `machines remove` refuses a machine if those that stay could not replace its set, unless it is destroyed.

To refuse every holder would have been simpler. But the last machines of a zone, or of a small fleet, have nobody to hand over to, and `drain && machines remove` would race the handover.

**Cost.** A drain changes both sets, which takes a few writes.

**Tests.** `TestADrainHandsOverTheFloor`, `TestADrainHandsOverAWardensSeat`, `TestDrainedMachinesHoldTheFloorOnlyWhereNoOtherCan` and `TestAMachineThatTheLedgerNeedsIsRemovedOnlyIfDestroyed`.
