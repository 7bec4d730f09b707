# A copy passed its clients' writes to another cluster

**Found by** a model tester of adoption.

**How it showed.** An old member moved, and another etcd took its address. A third of the calls at the new address went there: 20 of 60 acknowledged writes were missing after a cutover that exited 0. `adopt start` also took the URLs of two clusters.

**Cause.** The relay went round the URLs that the start had found, and never asked who answered. The operator checked only some replies, and sent its password first.

**Fix.** Every client of the old cluster has a dialler that connects, and then asks the same IP address for its cluster's ID on a second connection. In that order, a server that takes the address in between can't have the first. The question is a watch, since no other call is answered in every version with neither a quorum nor a login. Each reply's header is checked too, for a balancer's address. `adopt start` refuses URLs with two IDs.

**Option that lost.** To ask on the very connection. gRPC has no hook for that short of a balancer of our own.

**Cost.** One more connection for each that is made. Behind a balancer a stranger can still be sent a write, but its answer is not passed on. A member of the last release refuses the new field, so the operator asks it again without, and it checks nothing until it is upgraded.

**Tests.** `oldetcd` `TestAnotherClusterAtAnOldMembersAddressGetsNoCall` and `TestAnotherClustersAnswerIsNotPassedOn`, and `adopter` `TestTheURLsOfTwoClustersAreRefused`.
