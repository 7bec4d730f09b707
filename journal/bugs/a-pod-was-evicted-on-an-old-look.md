# With a slow API server, a pod was evicted on an old look at the fleet

**Found by** a reading of the controller, after a model tester of Kubernetes named a slow API server as a lead. It was shown only against a fake API server.

**How it showed.** An upgrade replaces a pod only while no cluster is short of a voter. The controller judged that by a look that could be a minute old.

**Cause.** A pass looks at the fleet once. It handed out the work on every `EtcdCluster`, 16 at a time, before it opened gates and evicted.

**Fix.** Those come straight after the look.

**Test.** `kubernetes` `TestAPodIsReplacedBeforeAnyStatusIsWritten`.
