# Recoveries held back the checkpoint of the floors

**Found by** a model that reviewed the limits.

**How it shows.** While many clusters recover, the ledger's floors grow older than 10 s. If they are all that survives, a disk can undo that much more unseen.

**Cause.** The checkpoint waited as repairs do, so that its pages would not go to the holders ahead of the decisions.

**Fix.** It no longer waits. A decision may queue behind its pages.

**Test.** `operator` `TestFloorsAreCheckpointedWhileClustersRecover`.
