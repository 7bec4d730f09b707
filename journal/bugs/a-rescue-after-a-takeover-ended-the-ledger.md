# A rescue after a takeover ended the ledger

**Found by** a model tester of the control plane. Two operators died, the third took over and died, and a person rescued the first two disks. The ledger answered nothing, and the rebuild that followed lost a pause.

**Cause.** The rescued replica had committed entries that the takeover lacked, so it could neither be confirmed nor take over. The survivor then returned, and gave up its data to join it.

**Fix.** A replica can now [undo such entries](../decisions/a-ledger-that-goes-back.md), which had already mended this. A replica also joins only a leader that the places have confirmed.

**Cost.** A replica rejoins a little later, and not while the ledger waits for its places at a start.

**Test.** `TestARescueAfterATakeoverGoesOnFromTheDeadSurvivorsWrites`.
