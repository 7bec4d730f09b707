# One replica stopped a sound majority

**Found by** a model tester of the control plane, in two ways. Each stopped all three replicas until a rebuild.

- An operator's disk was put back to a copy from just after its takeover.
- An operator that had restarted with one peer out of reach was replaced, and then returned. That was a race, in 5 of 13 fleets.

**Cause.** A replica that starts without a peer checks its disk against that peer later. If that fails it concludes that a majority has run on an old disk, and its seal spreads. But the first copy was the only voter of its own membership, and the second operator had merely heard its successor's floor.

**Fix.** A replica whose voters are a minority of the operators, and which has answered nobody, only puts itself out. The same holds when the places refute it, which had the same fault. A floor of a later member means a replacement, and no fork.

**Cost.** None.

**Tests.** `TestACopyFromJustAfterATakeoverStopsOnlyItself` and `TestAReplicaThatHearsOfItsSuccessorStopsOnlyItself`.
