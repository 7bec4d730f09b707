# The ledger's tests on a loaded machine

**Found by** a run of the package on a heavily loaded machine, which failed once. The test's name was not kept.

**What was tried.** The package ran on one shared core with 32 tests at once, as many as start on 32 cores. About 30 failed in each run, nearly all because a replica never became ready
or a call ran out of time. With 12 at once on two cores it passed. So the first failure was not reproduced as such, and starvation is the likeliest cause.

**Fix.** At most eight tests have a ledger at a time. No limit or workload was changed.

**Found by reading.** A ledger that is not confirmed let a decision through if its cache lacked the record, which it took for a new one. An operator loads its cache before it decides, so no fleet was at risk,
but `TestAnOldCopyThatReachesNoMachineDecidesNothingForGood` raced with that. Only a record with no version now counts as new.
