# A tenant's long name was refused

**Found by** a model tester of the clients.

**How it showed.** An `EtcdCluster` whose name and namespace had 38 to 52 characters together stayed `Creating`, though the manual allows 52.

**Cause.** [An earlier fix](export-printed-a-file-that-apply-refused.md) had the operators hold new names to 48 letters. That counted the namespace, and the 11 characters that join it to the name.

**Fix.** The limit is on the cluster's own name. The whole still has at most 63 characters.

**Test.** `TestATenantsNamespaceDoesNotCountTowardANewName`. The tester's case now passes with 52 characters.
