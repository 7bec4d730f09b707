# A zone that returned was no place

**Found by** a model tester of maintenance. Zone a's machine was off, so the zone was dropped. Zone b's machine and the store then failed. Zone a returned, and the ledger still waited, with every operator up.

**Cause.** A change of the places needs two of the present ones.

**Not chosen.** The tester proposed to add the zone while every operator answers. That is unsafe: an old copy of the ledger would read b and the store, and pass without what a and c had decided.

**Fix.** A zone with an operator is not dropped while every operator answers. Dropping serves a later takeover, which takes the loss of two operators, and the first of those still drops it.

**Cost.** With that zone's machines off, two operators that die at once leave a takeover which needs every other place.

**What remains.** A zone that died with its operator is dropped, and the same order of faults then waits.

**Test.** `TestAZoneStaysAPlaceWhileEveryOperatorAnswers`.
