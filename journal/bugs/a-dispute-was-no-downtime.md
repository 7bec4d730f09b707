# A dispute was no downtime

**Found by** a model tester of the operator's tools.

**How it showed.** While a cluster was disputed, `report` said "No outage is on record". After `keep` it gave 1.2 s for a dispute of 33 s. Members that had a leader and applied nothing for 145 s were reported as down for 42 s.

**Cause.** An agent took its member to serve whenever that had a leader and a lease. The record had a start of downtime only for a cluster that was blocked or closed.

**Fix.** An agent counts no time as served in which its member is barred, or has committed entries and applies none (`agent/service.go`). A dispute puts its start on record, and `report` lists it while it lasts.
That start does not unsettle the record, or the operator would look at the cluster until a person came.

**Missed at first.** An outage counted only if a majority came back within 5 s of each other, and voters end a long entry further apart. A voter now also counts if its agent saw it both go and come.

**Limit.** If a disputed cluster also needs a new generation, `report` lists that outage and the dispute, and they overlap.

**Tests.** `acceptance` `TestAReportCountsADisputeAsDowntime` and `agent` `TestAMemberWithALeaderAndALeaseMayServeNobody`, and a case of `fleet` `TestAnOutageIsWhenNoVoterServed`.
