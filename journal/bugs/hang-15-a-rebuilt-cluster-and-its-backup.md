# hang-15: a cluster that a rebuild blocked could not use its backup

**Found by** the docs' own limits. A model tester of the control plane reproduced it.

**How it showed.** `override` said that there was no backup, though the store had one.

**Cause.** A rebuild did not read the store, and the record that it made for a blocked cluster offered only volumes.

**Fix.** [A rebuild reads the store](../decisions/what-a-rebuild-may-assume.md), and an override of such a cluster can restore from it.

**Still open,** from the same row: racing operators can put two members on one machine until one is moved off. Its data race has [its own entry](hang-15-a-race-in-forcing-a-snapshot.md).

**Test.** `TestARebuiltClusterWithNoVolumeInReachIsRestoredFromItsBackup` has the planner's part. A fault script on real processes showed the whole.
