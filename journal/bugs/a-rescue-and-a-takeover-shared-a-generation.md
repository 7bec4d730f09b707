# A rescue and a takeover shared a generation

**Found by** a model tester of the core. One operator took the ledger over, and in the same minute a person rescued the other two disks. Every operator then stopped until a rebuild.

**Cause.** A generation's number ends in a seat. A takeover used the operator's index, from 0, and a rescue the member's serial, from 1. So two histories had the same terms, and a takeover joined them.

**Fix.** A rescue takes one of the three seats that no operator has.

**Also.** CI found that a rescue advised a rebuild if it was given the disk of an operator that had been killed in mid-takeover. It now says to start that operator. The test had killed two operators in turn by mistake, since one kill waited for the other's sync, and now names a time for both.

**Tests.** `TestARescueSharesNoGenerationWithATakeover`, `TestARescueAdvisesNoRebuildAfterATakeoverThatWasKilled`.
