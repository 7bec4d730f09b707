# A test's stranded leader passed its writes on

**Found by** CI, at a load average of about 400.

**How it showed.** In `TestSalvagePrintsNoWriteAsLostWhoseFirstProposalWasKept`, `salvage` exited 0 and did not print the transaction.

**Cause.** `salvage` was right. Each follower's log had the transaction once, and its client had been answered, so it was never proposed again. The leader had got it through despite the simulated loss of its packets, probably on a connection that the starved host had yet to see.

That miss hid a second thing. Since [the fix of a flipped transaction](an-override-flipped-an-answered-transaction.md), this transaction's second proposal is answered with "outcome is unknown". So the test failed on a quiet machine every time.

**Fix.** That answer is now required, and is the test's proof that its fault landed. If the transaction is answered instead, the leader is woken and the fault is made again, up to five times. The checks of `salvage` are the same.
