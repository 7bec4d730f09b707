# Renewals multiplied a lease's checkpoints

**Found by** a model tester, as a lead, and confirmed in etcd's `lease/lessor.go`.

**Cause.** etcd schedules the next checkpoint whenever it applies one. A renewal's clearing entry is one too, so each began another
series. A series ends only if it falls within a second of a renewal, or the lease nears its end.

**Fix.** A checkpoint within an interval of the lease's last is left out, which ends its series (`member/lessor.go`).

**Test.** `TestRenewalsDoNotMultiplyALeasesCheckpoints`. A first try counted a real member's entries, and showed nothing: it slept by the wrong interval.
