# A ledger that goes back

**Problem.** Two operators that are cut off together keep their Raft quorum, and commit entries that nobody is shown. If the third took the ledger over and then died, their databases had entries that its log lacked. They could not go on from that log, and the fleet waited for `ledger rebuild`. Disks that `ledger rescue` had revived after a takeover were in the same state.

| option | for | against |
| --- | --- | --- |
| Apply no entry until it is settled | Nothing to undo | The holders are given the applied revision, so this is a circle |
| Keep a spare copy of the database | Simple | Every operator copies its whole database every few seconds, for a rare case |
| Write the inverse of each entry | No surgery | Versions are revisions, and the successor's compare-and-swaps name those that the undone writes used up |
| **Delete the rows above a settled revision, and apply the successor's log from there** | etcd keeps that history anyway | The entry of that revision must be known, and no compaction may pass it |

Only the last was built. Every 5 s each replica reads its database's applied entry and revision, waits until that revision is settled, and writes the pair to a small file if it has changed. A settled revision is in every later history. The leader compacts a minute behind those points, in place of etcd's own compactor.

On a small ledger, going back and applying the tail took 64 to 95 ms, where a plain takeover's rewrite takes 7 to 32 ms. Both ran on a busy host.

## Wrong guesses

- **That the successor's first revision says where the logs part.** A survivor that led keeps its uncommitted tail, which the others may have overwritten. Each such entry may or may not have made a revision, so the point can't be worked out afterwards.
- **That a holder's note would do for the pair.** Its entry is only at or after its revision.

## What is left

A replica can't go back if it has taken a snapshot since its last point, or if a ledger near its quota was compacted past that. It then waits, as before.

**Tests.** `TestReplicasThatRanOnAfterATakeoverGoOnFromTheirDeadSuccessorsWrites` was the expected failure. `settled_test.go` has the undoing, the rescue and the compaction.
