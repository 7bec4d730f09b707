# An override before a claim mixed two histories

**Found by** a model tester of the claim.

**How it showed.** A copy's cluster lost two machines, and got an override, which waited for the store. After the claim it opened, with no loss known. Restores then gave the original's keys. If both copies were in one term, the new history's first revisions restored as a splice of the two.

**Cause.** A claim neither compares nor shuts a cluster that has an override. Its bridge then joined the store's end by term and index alone.

**Fix.** An override is refused while the store is another installation's. It could not have opened anyway, and the plan after the claim names the whole loss. One can still get in while the store is out of reach, or before the claim has compared its cluster. So an override that opens while the store's last entry is in doubt is noted as having parted from it, and its bridge is a whole database.

**Not chosen.** Letting such an override lapse. A rebuild can leave one that can't give way.

**Cost.** After one that got in, restores to earlier moments are refused even if the copy was sound, and `overrides` does not name the store's writes as lost.

**Tests.** `admin` `TestACopyTakesNoOverrideUntilItHasClaimedTheStore`, and `operator` `TestAnOverrideDisownsTheStoresHistoryUnlessThatIsKnownToBeTheClusters`.
