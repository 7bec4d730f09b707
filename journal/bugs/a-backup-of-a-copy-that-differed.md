# A backup of a copy that differed

**Found by** a model tester of the clients, with no fault.

**How it showed.** etcd 3.5.16 took 20 transactions that the copy's etcd 3.7 denied as it applied them. `backup` exited 0 with none.

**Cause.** It waited only for the copy's index to reach the old cluster's.

**Fix.** The copy must also have reached the revision that the old cluster had then, and [its history must lead there](a-copy-followed-a-log-that-was-gone.md).

**Limit.** Routine backups are [checked only now and then](routine-backups-of-a-copy-that-differed.md). Copies that differ without a gap in revisions are found only by the cutover.

**Test.** `adopter` `TestOnlyACopyOfThePresentHistoryGivesABackup`, and the tester's case.
