# A rebuild forgot a lost fleet's authority

**Found by** a model tester of the operator's tools, and one of the clients.

**How it showed.** A site was restored with `--authority`, and its ledger was later rebuilt with no disk. The old clients then failed TLS at each new member, while the cluster was `Healthy`.

**Cause.** `Settings.LostFleet` was only in the ledger. Without it, members' certificates are issued with no chain to the old authority.

**Fix.** The store has it too. An operator whose ledger lacks it, while a cluster has a predecessor, takes it back with both fleets' revocations. It tries before it signs for such a member, and every 30 s.

**Option that lost.** A plain copy. Every machine can write to the store, and anybody can make an authority that vouches for this fleet's. So the copy is signed with the fleet's own key.

**Cost.** If the store is down after a rebuild, such a member's certificate waits for 1 s, and is then issued without the chain. That member refuses the old clients until it is replaced.

**Tests.** `acceptance` `TestARebuiltLedgerStillAcceptsALostFleetsClients`, and `pki` `TestOnlyALostFleetThatThisOneKeptIsRecalled`.
