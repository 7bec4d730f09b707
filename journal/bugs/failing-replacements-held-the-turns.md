# Replacements that kept failing held an operator's turns

**Found by** a model tester of the commands, by reading. It was shown on the planner and on the count of turns, and not on real processes.

**How it showed.** After four failed tries a cluster waits up to an hour for the next, and its member stays marked. It counted as being disturbed all that
time, so four of them stopped an operator's drains and retuning. Nor did such a cluster take a new quota.

**Cause.** Only [a wait for room](a-wait-for-room-held-up-retuning.md) was exempt.

**Fix.** Between tries it takes no turn from drains and retuning, and may be retuned itself.

**Not done.** It still counts against rebalancing. A failed try keeps its volume until the cluster is whole, so a fault that all new members share
would otherwise fill the fleet, through moves that nobody asked for.

**Tests.** `operator` `TestReplacementsThatKeepFailingHoldUpOnlyRebalancing` and `plan` `TestAReplacementThatKeepsFailingHoldsUpNoRetuning`.
