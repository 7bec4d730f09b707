# A dispute in a pause was no outage

**Found by** a model tester of the fix that made `report` count disputes. When the alarm was raised in a paused cluster, `list` said `Disputed` and `report` said that no outage was on record, until the pause ended.

**Cause.** Only a worker puts a dispute on record, and a paused cluster has none. The loop that notes paused clusters' outages counted members that answer nobody as serving.

**Fix.** That loop takes a barred voter for an outage too.

The next tester found that `diff` and `keep` still said "not in dispute" there. They now say that the dispute is not on record yet, and to resume the cluster.

**Tests.** `TestAReportCountsADisputeThatBeginsInAPause` and `TestAChoiceInAPauseIsNotToldThatTheCopiesAgree`. The tester's script now says "still down".
