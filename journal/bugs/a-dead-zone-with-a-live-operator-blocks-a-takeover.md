# A dead zone with a live operator blocks a takeover

This bug is open, and has no test yet.

**Found by** a model tester of new fixes. It is the cost of [keeping such a zone as a place](a-zone-that-returned-was-no-place.md).

**How it shows.** Zone c's machines die, and its operator lives. After 20 s, zone b and a second operator die together. The last operator reaches zone a and the store, and can't take over. It showed in 2 of 2 runs, and not on ddde32ba.

**Cause.** `Site.Gone` drops no zone while every operator answers. When two fall silent at once, no quorum is left to drop it.

**To decide.** One outage of three faults has been traded for another. This one breaks a promise that the release kept, so `Site.Gone` should go unless a dropped zone can be made to count again safely.
