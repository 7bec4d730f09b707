# A new member backs up into another history

This bug is open, and has no test yet.

**Found by** a model tester of new fixes.

**How it shows.** A copy of a fleet claims a store that has 20 later writes of its original's, and `backup` rightly exits 3. One member is then replaced. `backup` exits 0, and `restore --latest` gives the copy's history, without those 20. It showed in 4 of 4 runs.

**Cause.** `readStoreEnd` compares the store with one member's log, and passes if that log begins after the store's end, as a new member's does. Nothing remembers the earlier finding.

**To try.** Leave the finding in the store, until a person has chosen.
