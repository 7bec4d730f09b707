# A rebuild forgot a lost fleet's authority

**Found by** a model tester of the operator's tools, and one of the clients.

**How it showed.** A site was restored with `--authority`, and its ledger was later rebuilt with no disk. The old clients then failed TLS at each new member, while the cluster was `Healthy`.

**Cause.** `Settings.LostFleet` was only in the ledger. Without it, members' certificates are issued with no chain to the old authority.

**Fix.** The store has it too. A rebuild takes it back, with each cluster's predecessor and both fleets' revocations. If the store is down, the operators try again every 30 s.

**Option that lost.** A plain copy. Every machine can write to the store, and anybody can make an authority that vouches for this fleet's. So the copy is signed with the fleet's own key.

**Wrong guess.** That the note of a succession could stand for a cluster's predecessor. A model tester showed that a rebuild then opened a cluster to the old clients though it had been restored without `--authority`, and that a new store had no such note. Each cluster now has a note of its own, which a new store gets too.

**What remains.** No recovery waits for the store. So a member that joins before then refuses the old clients, until it is replaced.

**Tests.** `acceptance` `TestARebuiltLedgerStillAcceptsALostFleetsClients`, `ledger` `TestALostFleetThatARebuildCouldNotReadIsRecalledLater`, and `pki` `TestOnlyALostFleetThatThisOneKeptIsRecalled`.
