# An adoption's first status had no conditions

**Found by** an independent check of a cutover that is taken back, which failed before its trigger.

**How it showed.** A script saw an `EtcdCluster` in the stage `Copying`, read its condition `Synced`, and found none.

**Cause.** Two reconcilers write the status. The one that gives the order wrote the stage, and only the other wrote conditions, at its next pass.

**Fix.** If the order's note is the first status, it has the conditions of a cluster that is being created.

**Test.** `kubernetes` `TestAnAdoptionsFirstStatusHasItsConditions` failed without it.
