# A late spec undid a deletion

**Found by** a model tester of [the fix that keeps a deletion](a-deletion-returned-before-it-was-kept.md).

**How it showed.** The store took 5 s over the upload of a changed spec. Meanwhile `delete` exited 0, and every operator's disk was lost. After the rebuild the cluster took writes.

**Cause.** The order and the spec shared the key `UID.spec`, and the older upload landed last.

**Fix.** The order also has a key of its own, `UID.deleting`. The owner removes that if its ledger keeps the cluster, as it does a former site's `UID.deleted`.

**Not chosen.** To tell the machines every time. That fails where too few answer, and for agents of ddde32ba.

**Cost.** One more small write for each deletion. If an earlier release's operators keep such a cluster with an override, the key stays until they are upgraded.

**Tests.** `admin` `TestALateUploadOfAnEarlierSpecUndoesNoDeletion`.
