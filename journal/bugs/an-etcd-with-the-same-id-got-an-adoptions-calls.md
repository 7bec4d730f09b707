# An etcd with the same ID got an adoption's calls

**Found by** a model tester of the clients.

**How it showed.** An old member moved, and an unrelated etcd took its address. It got 20 of 60 acknowledged writes, and a learner. A repeat of `adopt start` with that etcd's URL exited 0, and after a cutover all 60 writes were missing.

**Cause.** [The earlier fix](a-copy-wrote-to-another-cluster.md) went by the cluster's ID alone. That is a hash of the first peer URLs, so all clusters that began with etcd's defaults have the same.

**Fix.** The question before each connection now also lists the members, which needs no quorum. An etcd is a stranger if it lists none of the peer URLs on record, of old members or of seats. The operator keeps those current and tells the relays each second. `adopt start` refuses URLs whose lists have nothing in common, and a repeat whose list has nothing in common with the record.

One URL in common is enough, so a member that lags, restarts or has moved still passes. If all the members move at once, the seat is still listed.

**Not chosen.**

| way | why not |
| --- | --- |
| Require the seat | There is none for a moment whenever another operator takes over, and a member that lags lists an earlier one |
| Require most of the peers | An old cluster that was forced down to one member would be cut off from the clients that have moved |
| Go by members' IDs | The first members of the two clusters have the same. Earlier operators also stop at a new field in the record |

**Limits.** Each of these is taken for the old cluster, as before, if it has the same ID:

- An etcd that lists an old member's peer URL as well.
- One that lists its members only after a login. It is sent the password, and takes calls only if it accepts the same logins. A repeat of `adopt start` logs in, so it does tell.
- Any, at a new member of an earlier release, which refuses the new field.

**Cost.** One more call for each connection. If every old member changes its peer URL while there is no seat, [no new connection is made](an-old-cluster-with-new-peer-urls-is-a-stranger.md), and the adoption must be started again.

**Tests.** `oldetcd` `TestAnotherClusterAtAnOldMembersAddressGetsNoCall`, with two more cases, and `TestAnOldMemberGetsCallsThoughItsPeersHaveChanged`; `adopter` `TestTheURLsOfTwoClustersWithOneIDAreRefused`, `TestAnAdoptionCallsNoOtherClusterWithItsOldClustersID` and `TestMembersAreToldTheOldClustersPeers`. `oldetcd` `TestAnEtcdThatCannotBeToldByItsPeersGetsNoCall` is the expected failure for the first two limits.
