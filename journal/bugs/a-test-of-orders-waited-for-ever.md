# A test of orders waited for ever

**Found by** a fixer's run of the ledger's tests on overloaded cores. `TestARepeatedOrderIsNotAcknowledgedUntilTwoPlacesHoldTheFirst` hung for 8 minutes. On starved cores it then hung in 4 of about 150 runs.

**Cause.** The test restarts the operators, sends every place away, and repeats an order until a try reads what the first one wrote. With no place, a read needs every operator's word that there has been no takeover. In the run that I traced, all three answered, and the ledger still waited for that word. By reading, an operator that has restarted counts only once the places have admitted it, and they had gone first. The ledger is right to wait.

**A wrong guess.** That a change of the heirs was waiting for two places. Waiting for the heirs changed nothing.

**Fix.** The set-up brings the places back and tries again, until a read is answered without them. The loop also has a deadline. What the test asserts is unchanged.
