# A claim leaves the former site's deletion

This bug is open. No fix has been tried, and it has no test.

**Found by** a model tester of new fixes, in 3 of 3 runs.

**How it shows.** A fleet is copied. The original deletes a cluster, and is turned off. The copy claims the store, and backs that cluster up. When its ledger is later rebuilt, the cluster is not listed, though it still answers, and `apply` says that it has created one of that name.

**Cause.** The store's note of the deletion outlives the claim, and a rebuild prefers it to any record.
