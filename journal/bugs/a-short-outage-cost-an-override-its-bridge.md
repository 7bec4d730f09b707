# A short outage of the store cost an override its bridge

**Found by** a model that reviewed the limits. It was not shown on real processes.

**How it shows.** The store is down for three seconds while a bridge is uploaded. The cluster opens when the store is back, with no base until its first snapshot.

**Cause.** Three failures ended the upload for good, whatever their reason.

**Fix.** They count only if the store takes the record just afterwards. Otherwise the upload begins again.

**What must remain.** A store that takes records and [no database](../decisions/a-bridge-into-a-new-history.md). The cluster then opens, and its first snapshot is tried until one is stored.

**Test.** `operator` `TestABridgeIsNotGivenUpForAnOutageOfTheWholeStore`.
