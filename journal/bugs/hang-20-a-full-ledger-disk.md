# hang-20: one full disk stopped the whole ledger

**Found by** a model tester of the control plane.

**How it showed.** One operator's disk was full when an absent replica returned. At its next restart all three stopped until a rebuild, saying that it had voted with an old disk.

**Cause.** It checked the returning replica's floor, dropped its note of that in memory, and failed to write the manifest. It then gave that replica a newer floor. The next start
found the note still on disk, and checked the old claim against the new floor.

**Fix.** A replica gives no floor to another until the disk, too, has lost the note.

**Test.** `TestAFullDiskWhileAReplicaReturnsIsNotTakenForAnOldOne`.
