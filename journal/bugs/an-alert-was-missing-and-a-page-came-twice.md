# An alert was missing, and a page came twice

**Found by** a model tester of roles and orders.

**How it showed.** An operator that was cut off from all but Prometheus raised no alert. The loss of two zones raised two pages, with different next commands.

**Cause.** `RequorumOperatorDown` looked only at `up`, and no page excluded another.

**Fix.** The first also compares the targets with the operators that work. `RequorumClustersDown` gives way while the page for the operators or the scheduler fires.

**Dropped.** To hold it back whenever no operator works. Operators that come and go would then reset the wait of both pages, and neither would fire.

**Tests.** The last two cases of `deploy/alerts_test.yaml`.
