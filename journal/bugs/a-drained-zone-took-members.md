# A drained zone took members

**Found by** a model tester of roles and orders.

**How it showed.** A machine joined a drained zone, and was given a member within 20 s.

**Cause.** The command turned a zone or rack into a list of its present machines.

**Fix.** The list also gets the place's path, such as `zone/a`. A new field would have been plainer, but stops an operator of ddde32ba. Undraining one machine ends the place's entry, and leaves the others drained. That release ignores the entry and can't remove it, so an `undrain` under it must be repeated after the next upgrade.

**Test.** `admin` `TestAMachineThatJoinsADrainedZoneIsDrainedToo`.
