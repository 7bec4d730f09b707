# A rebuild forgot a declined cluster

**Found by** a model tester of upgrades.

**How it showed.** A new fleet inherited a cluster, and the admin deleted it. After a rebuild of the ledger, `restore --all` brought it back.

**Cause.** Nothing is written among another fleet's objects, so only the ledger knew of that deletion.

**Fix.** The store gets a note among the fleet's own objects, when it would get any other deletion's. Whatever looks for a lost fleet's clusters reads it.

**Not chosen.** To tell the machines. A rebuild turns their word into the cluster's `UID.deleted`, which would hide it from every other fleet too.

**Cost.** One listing for each lost cluster that is looked at. While the store is down the note waits in the ledger, and is lost with it. The cluster is then offered again, and no data is lost.

**Tests.** `cli` `TestADeclinedClusterStaysDeclinedWithoutTheLedger`.
