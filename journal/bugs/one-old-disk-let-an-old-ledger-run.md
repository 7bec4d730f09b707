# One old disk let an old ledger run

**Found by** a model tester of suspected losses, in two ways. Both were stated limits.

- With two zones and an operator elsewhere, one zone died with the store, and a cluster was recovered in the other. That zone then died, the first returned, and the third operator came back on an old disk. The cluster was recovered again without 20 of 20 writes.
- After a takeover, the only machine of a zone was put back. It had forgotten its seal, so the old ledger had two places, and took orders that later vanished.

**Cause.** Every decision meets every start or takeover in one holder at least, and sometimes in no more. A holder that had lost its disk was doubted, but one that had merely restarted was believed.

**Fix.** A holder draws a random mark when it reads its disk, and shows it until a ledger admits it, as one does a blank holder. Until then each write, read and takeover must also succeed without it (`core/place/restarted.go`). A start doubts only an operator, and only while another is away.

| option | verdict |
| --- | --- |
| Count no restarted holder | A site that has lost power never starts |
| Leave each out in turn at a start too | Three small zones would wait after a power cut with one off. It gains nothing against one disk, since a machine has no vote, and the first read meets any seal |
| Have every decision wait for three places | The loss of a zone would wait for the store |
| Keep the mark on the disk | It would go back with the disk |

**Cost.** Some sites with two zones now wait if they restart with one zone off, where they used to go on. They see exactly what they would if that zone had decided something with a disk that has since gone back, so no rule can give both. `whatif` says so. An operator that restarts while all places but one are away also stops reads until one returns.

**What remains.** Two disks that go back together, such as an operator's and a machine's on one host. Holders of release ddde32ba show no mark, and its operators heed none.

**Tests.** `TestAHolderThatGoesBackLetsNoOldLedgerRun`, `TestAnOperatorOutsideTwoZonesIsAPlace`, `TestASiteThatRestartsWholeGoesOnAndCanThenLoseAZone`, and those in `core/place/restarted_test.go`. The seeds put holders back, and catch five weakened forms.
