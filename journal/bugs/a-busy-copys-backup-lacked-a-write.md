# A busy copy's backup lacked a write

**Found by** a model tester of the clients, with no fault.

**How it showed.** A copy had denied one write that the old cluster took, and another client went on writing. `backup` exited 0 without that write, and each later revision named another. The check every 10 minutes passed in the same way.

**Cause.** The copy only had to reach the revision that the old cluster had when it was asked. One that is a revision short gets there with the next write.

**Fix.** That counts only if the old cluster still has that revision afterwards. Otherwise both are asked what the copy's latest revision changed, and the answers must be equal. A difference counts only if neither has compacted up to that revision. Any other failure begins the check again, so it never gives an adoption up.

**Not chosen.** To compare the revisions at one entry. etcd reads its index and its revision at different moments, so a busy one never gives an exact pair.

**Tests.** `TestABusyCopyGivesABackupOnlyIfItHasLeftNoWriteOut`, which failed first, `adopter` `TestOnlyARevisionThatBothHaveWholeCanDiffer`, and the tester's case.

**Cost.** One more entry in the old log, or a short watch of each cluster. The operator must reach the copy's client ports, as it must for the cutover.

**Limit.** A history that repeats exactly, such as the same put and deletion over and over, hides a shortfall of whole rounds from one look.
