# The plan of a paused cluster never heard a slow store

**Found by** a model tester of the latest changes to the backup store, on real processes.

**How it showed.** The store took 12 s for each read, the cluster was paused, and every volume was lost. Every `plan` waited 20 s, and said that an override had nothing to rebuild from.

**Cause.** A listing that outlasts a look was kept by the cluster's worker. A paused cluster has none, and nor has an operator that is not the owner, so each look began anew.

**Fix.** The operator keeps the listings of such looks, until 20 minutes after the last.

**Test.** `acceptance` `TestAPlanOfAPausedClusterHearsAStoreThatIsSlowerThanItWaits`.
