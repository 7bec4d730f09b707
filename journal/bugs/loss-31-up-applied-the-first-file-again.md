# A plain `up` applied the first fleet file again

**Found by** a model tester of the commands.

**How it showed.** After a first `up` died of SIGHUP, a later plain one shrank a cluster, compacted its history and brought a
deleted one back.

**Cause.** It took limits that were not yet switched on for a file that was not yet applied.

**Fix.** The apply is recorded. Without that record, only requests of which no cluster exists are sent.

**Test.** `TestAPlainUpDoesNotApplyTheFirstFileAgain`.

**Tried and left.** A record alone leaves the time between the operator's commit and its reply.
