# wrong-9: under load, dead leases lived and live ones were lost

**Found by** a model tester, with a cluster under load.

**How it showed.** With 1.5 s of work queued, a dead client's 5 s lease did not end. With slow followers, one stream managed too few renewals to keep a few
thousand leases.

**Cause.** The check before a revocation timed out behind the backlog, and each failure started all leases afresh. Renewals on a stream were taken one at a
time, with a round of Raft for each.

**Fix.** A backlog [no longer starts leases afresh](../decisions/tenants-and-restarts.md), and a stream's renewals [share their rounds](../decisions/no-clock-decides-a-read.md). The rule
for revoking was [tightened again later](wrong-14-leases-and-stalls.md).

**Tests.** `TestRenewalsOnOneStreamShareTheirRounds`, and `TestALeaseRunsOutBehindABacklog`, which keeps 2 s of work queued in a real member. It fails if the
round before a revocation is given 1 s and its failure starts the leases afresh.
