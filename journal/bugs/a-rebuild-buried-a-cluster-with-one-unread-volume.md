# A rebuild buried a cluster that had one unread volume

**Found by** a model tester of the fix that keeps a cluster deleted once its later namesake is deleted too. It was a regression from that fix.

**How it showed.** A deleted cluster was brought back by a rebuild with the store down, and took a write. The ledger was then lost with two of its volumes, and the third was out of reach. The next rebuild
took the cluster for deleted, for good, so no command offered the third volume when it returned.

**Cause.** `outlived` inferred the deletion unless two volumes were unread, since a cluster can't open on fewer. That counted the volumes that are left, and not those that it once ran on.

**Fix.** One unread volume is enough to keep it, blocked. The cost is that leftovers with a volume out of reach are listed until that is read.

**Test.** `restate` `TestADeletedNamesakeBuriesNoClusterThatMayHaveServedSince`, the case "one volume is unread", and on real processes [the test of a disk that is not mounted](a-machine-with-no-list-disowned-its-volumes.md).
