# A drain slipped past the hold

**Found by** a model tester of the clients.

**How it showed.** A machine's container crashed, and a drain of another node waited. It was granted 0.3 s after that container had restarted, while its member still booted. The cluster had no quorum for about 5 s. No write was lost.

**Cause.** The controller labelled no pod `held` while any machine's pod was unready, since the budget then allows nothing anyway. But a pod whose `rejoined` gate is open is ready again with no word from the controller. The same gap followed the opening of a new pod's gate.

**Fix.** Only a pod that stays unready until the next pass counts as spending the budget.

| not chosen | why |
| --- | --- |
| Label whenever a cluster can spare no voter | Labelled pods count as unavailable, so a rollback could not evict a pod whose members fail |
| Close the gate when a container stops | A restart during a failed upgrade would leave two unready pods, and a rollback waits for those |

**Test.** `TestAMachineIsHeldBeforeAnUnreadyOneGivesTheBudgetBack`, and the tester's case.

**Cost.** While a cluster can spare no voter, a drain can't evict the crashed pod either. A roll still replaces it, and a person can delete it.
