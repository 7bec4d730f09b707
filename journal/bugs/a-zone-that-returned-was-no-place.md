# A zone that returned was no place

**Found by** a model tester of maintenance. Zone a's machine was off, so the zone was dropped. Zone b's machine and the store then failed. Zone a returned, and the ledger still waited, with every operator up.

**Cause.** A change of the places needs two of the present ones.

**Not chosen.** The tester proposed to add the zone while every operator answers. That is unsafe: an old copy of the ledger would read b and the store, and pass without what a and c had decided.

**The attempt.** A zone with an operator was not dropped while every operator answered. That [blocked a takeover](a-dead-zone-with-a-live-operator-blocks-a-takeover.md), and was undone.

**Why it stays.** Zones may die in turn, so once a has been silent, b and the store must be able to go on without a and c, also after a restart. If a and c could decide without b and the store, only the operators' disks would link the two. With those put back, b and the store would confirm a ledger that lacks the decision. Meanwhile the ledger answers if every operator does, and only decisions wait.

**Test.** `TestADroppedZoneHelpsOnItsReturn` is an expected failure.
