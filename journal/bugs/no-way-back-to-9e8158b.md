# There is no way back to 9e8158b

This bug is open. `plan` `TestAnUpgradeAloneLeavesARecordThat9e8158bCanRead` is its expected failure.

**Found by** a model tester of upgrades, with the script `no-operator-works-after-a-rollback`.

**How it shows.** A fleet of 9e8158b is upgraded and rolled back. Each operator then logs `unknown field "leaseBound"`, and nothing is recovered until the operators are upgraded again.

**Cause.** Since ddde32ba, the planner writes each cluster's bound on leases into its record, and 9e8158b refuses a record with a field that it does not know.

**Why it stays.** The only cure is to keep the bound out of the record, and ddde32ba reads it from nowhere else. Operators of ddde32ba work beside newer ones in every upgrade, and alone after going back. They would find no bound, so they would refuse each override until a person gave one, and a cluster that had lost its majority could never teach them. They would also write the field again themselves. So no record suits both releases, and the later one is served.

**The test.** CI used to run the script itself, from a folder beside the checkout. The test that replaced it shows only the cause, but it needs nothing else, and fails if the bug goes.
