# A repeated lease grant raced its call

**Found by** the race detector, when a model ran `TestAnElectionFailsNoCallOfASurvivorAndAppliesNoneTwice` on starved cores.

**How it showed.** As one report of a data race. A torn read could have crashed the member, and none was seen.

**Cause.** A grant's last check left its verdict in a plain variable of the call. A grant that an election has lost is checked again by another goroutine, perhaps just as the call times out.

**Fix.** The verdict is atomic. The other two last checks write nothing.

**Test.** `TestAGrantCanBeCheckedAgainAsItsCallEnds`, under the race detector.

**Cost.** None.
