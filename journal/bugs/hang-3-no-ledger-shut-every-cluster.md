# hang-3: losing the ledger shut clusters that had a quorum

**Found by** a model tester; the record does not say of which part.

**How it showed.** A zone died with one operator, and a second operator was down. Within a lease every cluster stopped answering, though each had two of three
members.

**Cause.** A lease came only from a ledger with a quorum, or from all of a cluster's voters.

**Fix.** With no ledger, [the wardens](../decisions/wardens.md) mint it.

**Cost.** An override needs `--confirm-stopped` while most wardens are out of reach.

**Tests.** `TestClustersWithAQuorumServeWhileMostWardensLive` and `TestWardens`.
