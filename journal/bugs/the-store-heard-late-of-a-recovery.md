# The store heard of a recovery only with the next upload

**Found by** a model that reviewed the limits, from [an earlier argument](../decisions/a-survey-remembers.md). It was not shown on real processes.

**How it shows.** The ledger is lost while a lone voter is out of reach, and its keepers have gone back to before its recovery. The majority that it replaced goes on.

**Cause.** Only the store could tell, and it had no word of the generation until an archive or a backup came.

**Fix.** The operator copies the record to the store just after each opening. No recovery waits for that.

**Cost.** One small upload for each recovery.

**What must remain.** The same faults, with the store down or the operator dead from the opening on. Only a wait for the store would cover that, and then no cluster would recover while the store is down.

**Test.** `operator` `TestTheStoreHearsOfARecoveryOnceItHasOpened`.
