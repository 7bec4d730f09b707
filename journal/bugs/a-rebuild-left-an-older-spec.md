# A rebuild of the ledger left an older spec, and `Synced` was true

**Found by** a model tester of Kubernetes, by reading.

**How it showed.** A rebuild takes a cluster's spec from the newest record that is left, which may be an older one. On hosts a person then runs `apply`. On Kubernetes nothing did, and the
`EtcdCluster` went on saying that its spec was applied.

**Cause.** The controller applied a spec only when the object's generation changed.

**Fix.** It reads the time of the last rebuild from the list of overrides every 10 s, and applies each spec once more. A condition notes which rebuild that followed, since Helm upgrades no
resource definition, and a new field would be dropped. Applying every spec all the time would have undone `requorum prioritize`.

**Test.** `kubernetes` `TestASpecIsAppliedAgainOnceAfterEachRebuildOfTheLedger`.
