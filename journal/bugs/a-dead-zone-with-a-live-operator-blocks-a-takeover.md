# A dead zone with a live operator blocks a takeover

**Found by** a model tester of new fixes. It is the cost of [keeping such a zone as a place](a-zone-that-returned-was-no-place.md).

**How it shows.** Zone c's machines die, and its operator lives. After 20 s, zone b and a second operator die together. The last operator reaches zone a and the store, and can't take over. It showed in 2 of 2 runs, and not on ddde32ba.

**Cause.** `Site.Gone` drops no zone while every operator answers. When two fall silent at once, no quorum is left to drop it.

**Fix.** `Site.Gone` is gone, so a silent zone is dropped as in ddde32ba. It had traded one outage of three faults for a worse one, which broke a promise that the release kept.

**Cost.** The earlier outage is back. Its entry shows why both can't be avoided.

**Test.** `TestAZoneWhoseOperatorOutlivesItsMachinesBlocksNoTakeover`.
