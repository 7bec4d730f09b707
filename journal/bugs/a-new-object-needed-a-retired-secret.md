# A new object needed a retired Secret

**Found by** a model tester of [the fix](an-object-was-adopted-without-a-look.md) that caused it. I had written it down as a cost, and it was too high.

**How it showed.** An adopted `EtcdCluster` was made again after the old cluster and its Secret had been retired. The tenant got no Secret and no Service.

**Cause.** A new object now has the operators look at the old address, and the controller read the credentials for that first.

**Fix.** If that Secret is gone, the operators look without credentials. They can't then identify an etcd that wants a certificate, and a manifest may well be applied before its Secret. So with no credentials, any `https` port that takes a connection counts as an etcd that is not fenced.

**Tests.** `kubernetes` `TestAnAdoptedClusterIsTakenOverWithoutItsRetiredSecret`, `adopter` `TestAPortThatWantsKeysMayBeAnotherEtcds`, and the tester's case.
