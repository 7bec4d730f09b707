# Operators that all got new hosts never met

**Found by** a model tester of the manual. All three operators' hosts were lost. Each `operators replace --host` succeeded, and every part went on dialling the dead hosts, so the ledger could not be rebuilt.

**Cause.** A move spread only through an operator that could be reached already.

**Fix.** If no operator answers, the command keeps the move in the person's directory, from which the next replacement gets it. Operators note their moves in the backup store, where a machine or gateway looks once none answers. The tester proposed that operators call the machines, but on empty disks they know of none.

Any machine can write to the store. So operators never read that note, and an operator's word replaces it.

**Cost.** While every operator is down, each machine and gateway reads one small object every 5 s. A gateway that can't read the store needs the file copied.

**Test.** `TestOperatorsThatAllGetNewHostsAtOnceAreFound`.
