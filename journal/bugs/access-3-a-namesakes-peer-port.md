# access-3: a deleted cluster's member reached its namesake

**Found by** a model reviewer of the ledger's recovery.

**How it showed.** A member's certificate from a deleted cluster was accepted at the peer port of a new cluster of that name.

**Cause.** The certificate named the cluster, and not which one of that name.

**Fix.** It [names the cluster's UID](../decisions/namesakes.md) too, and the peer port checks that.

**Test.** `TestEachPortAdmitsOnlyItsOwn`.
