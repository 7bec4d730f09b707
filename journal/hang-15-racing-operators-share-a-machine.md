# hang-15: racing operators can put two members on one machine

**Found by** [the control plane's fault tests](control-plane-faults.md). **Open.**

**How it shows.** Two operators that both think they own a cluster see different loads, and send its two volumes to the same two machines crosswise. If each wins one call, both volumes end on one machine.
No write is lost. Once the cluster is healthy one member is moved off, whether or not `rebalance` is on.

**Cause.** A call's only precondition is its own volume's version.

**Weighed, and not built.** A record of each choice puts a write of the ledger before every attach of a cluster that is down, and a late call still overtakes the next choice.
The scheduler could refuse a machine that has a sibling, as anti-affinity does, but the call would have to name the siblings: retired volumes don't count, and a cluster that is down may share.

**Test.** `TestRacingOperatorsPutNoTwoMembersOnOneMachine`, an expected failure.
