# A repeated DataLossOverride read Accepted

**Found by** a model tester of Kubernetes, by reading.

**How it showed.** A second `DataLossOverride` with the plan and author of one that had been carried out was refused by the fleet, and its status said `Accepted`. Whoever applied the
same file in a later outage would have waited for a recovery that nobody had ordered.

**Cause.** An override may be carried out before the controller has written its answer down, and the next try is then refused. So after a refusal it looked for a record with that
cluster, plan and author, and took any.

**Fix.** Before the first try it writes the time of the last such record into the status. After a refusal only another record counts. Comparing a record's time with the object's
would have rested on two machines' clocks.

**Cost.** An override reaches the fleet one pass later, which is about a second.

**Test.** `kubernetes` `TestAnOverrideIsAcceptedOnlyIfItselfWasRecorded`.
