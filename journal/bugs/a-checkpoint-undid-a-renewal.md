# A checkpoint undid a renewal

**Found by** two model testers: leases of 75 s were gone 21 to 27 s after a renewal, once the leader had changed.

**Cause.** etcd reckons the time left on a lease, and logs it with no lock. A renewal in between sees nothing to clear. etcd also answers a renewal whose clearing entry failed.

**Fix.** A checkpoint is corrected for the renewals since it was reckoned, and is bound to its term. A renewal is answered only when no checkpoint of its lease is in flight and none is in force.
It takes effect at once meanwhile (`member/lessor.go`).

**Cost.** One more entry for each batch of checkpoints.

**Test.** `TestARenewalHoldsForItsWholeTTL`.
