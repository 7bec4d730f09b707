# Leases ran out while their renewals waited

**Found by** a model tester of the clients, who stalled one follower's disk for 6 s under 30 leases of 4 s. The leader revoked 14 of them.

**Cause.** A renewal that has waited half a second is made early, with no answer to its client. The leader echoed that request as its reply, but the ID is field 1 of a request and field 2 of a reply. So etcd took it for a failure and sent it again for 7 s, which held all 16 lanes. The other leases got no early renewal.

That mistake hid a second one. Each request had only one early renewal, so with a right reply all 30 leases would have run out.

**Fix.** Only a leader answers, with a real reply. The early renewal is repeated every third of the TTL while its request waits, for 21 s at most. Without that bound a client that had stopped reading would keep its lease for good.

**Cost.** None was seen.

**Tests.** `TestAnEarlyRenewalGetsAReplyThatEtcdCanRead`, `TestALeaseIsRenewedEarlyForAsLongAsItsRenewalWaits`.
