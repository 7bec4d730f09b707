# A member that returned stayed marked for replacement, and retuning stopped

**Found by** a model tester of the operator's tools.

**How it showed.** In a fleet of three machines, one was out of reach for 20 s and came back. The cluster was `Healthy`, and a larger quota never reached any member.

**Cause.** Nothing took an eviction back. The member's own presence left its successor no machine, so the cluster was never settled, and optional work waits for that.

**Fix.** An eviction notes that its member was only out of reach. If that member serves well again while a successor has no volume and no machine with room, the
successor is dropped and the member stays. With room it is still replaced, since its machine has just failed once.

**Test.** `plan` `TestAVoterThatReturnsStaysIfItsSuccessorHasNoMachine`.
