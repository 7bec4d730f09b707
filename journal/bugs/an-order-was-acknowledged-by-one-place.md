# An order was acknowledged by one place

**Found by** a model tester of the control plane.

**How it showed.** With all places but one away, `pause` exited 0. An old copy of the ledger then ran with only that place away, and the pause was gone.

**Cause.** The first operator wrote the order and waited for a second place, as rule 17 says. The command then asked another operator, which found the ticket and returned at once. So did a new order that found nothing to change. Only one of the three ways to succeed had the wait.

**Fix.** `carry` now waits in one place, after any success, for the version that it is about to report.

**Test.** `ledger` `TestARepeatedOrderIsNotAcknowledgedUntilTwoPlacesHoldTheFirst`.
