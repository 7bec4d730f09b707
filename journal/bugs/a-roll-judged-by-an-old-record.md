# A roll judged by an old record

**Found by** CI, where `TestARollStopsThoughTheClustersHaveRegrownElsewhere` failed once.

**How it showed.** A machine's pod counted as rejoined, though its member had just been replaced.

**Cause,** by reading. The controller took the cluster's health from one call, and its record from an operator's cache, which can be behind. A whole cluster and a record from before the failure made a pass, and that verdict is final.

**Fix.** It reads the record from the ledger itself.

**Test.** The same, which shows the bug only when the cache is late.
