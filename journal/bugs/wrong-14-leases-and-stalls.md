# Stalls cost live leases, and many leases stopped all from ending (wrong-9, wrong-11, wrong-14)

**Found by** model testers of leases: with a transaction that takes 5 s to apply, with 500,000 leases, and with mirrors that stall while heartbeats pass.

**Cause.** The leader judged service by heartbeats. Its only remedy was to start every lease afresh, on each beat of an outage, which sorts them all. Outages under 1.5 s went unnoticed.
A renewal that a follower passed on gave up after 1 s of the leader's backlog, every time. A leader that alone had no lease ended none of the tenant's.

**Fix.** Each beat judges by what was applied, at a fixed cost (`core/gate/outage.go`). When an outage ends, one pass with no sorting gives each lease back what it lost. Only an outage that drove clients away
starts them afresh: a cluster whose entries each take 2 s would otherwise end no lease. A revocation needs an entry that was proposed after the lease ran out, and then waits 0.1 s,
so a renewal that was held in a pause too short to notice comes first. A forwarded renewal takes effect on arrival. A leader with no lease asks whether a follower serves.

**Wrong guess.** Repaying the whole of a late beat stops every lease on a host that is short of CPU. Only its lateness is repaid.

**Cost.** A lease ends one commit and 0.1 s later.

**Tests.** `TestALeaseGetsBackWhatAnOutageTook`, `TestNoTenantLeaseRunsOutWhileOnlyHeartbeatsPass`, `TestALeaderThatAloneIsShutStillEndsLeases`.
