# A busy copy's backup lacked a write

**Found by** a model tester of the clients, with no fault.

**How it showed.** A copy had denied one write that the old cluster took, and another client went on writing. `backup` exited 0 without that write, and each later revision named another. The check every 10 minutes passed in the same way.

**Cause.** The copy only had to reach the revision that the old cluster had when it was asked. One that is a revision short gets there with the next write.

**Fix.** That counts only if the old cluster still has that revision afterwards. Otherwise both are asked what the copy's latest revision changed, and the answers must be equal. A difference counts only if neither has compacted up to that revision. Any other failure begins the check again, so it never gives an adoption up.

**Not chosen.** To compare the revisions at one entry. etcd reads its index and its revision at different moments, so a busy one never gives an exact pair.

**Tests.** `TestABusyCopyGivesABackupOnlyIfItHasLeftNoWriteOut`, which failed first, `adopter` `TestOnlyARevisionThatBothHaveWholeCanDiffer`, and the tester's case.

**Cost.** Two more entries in the old log, and for a busy one a short watch of each cluster. The operator must reach the copy's client ports, as it must for the cutover.

**Limit.** A history that repeats exactly, such as the same put and deletion over and over, hides a shortfall of whole rounds from one look.

## The fix let one cut-off old follower stop every backup

**Found by** a model tester of adoption. With three old members that have auth, one writing client and one follower cut off from its peers, each `backup` exited 3 after 30 s. No data was lost.

**Cause.** The new check called the old cluster through the client that goes round its endpoints, and began again after any failure. One try then needed three good calls in a row there: the member list, a login and the watch. One of them always landed on the cut-off member. An idle cluster needed two member lists in a row.

**Fix.** The check asks only the leader that gave the goal, so a try needs one call at any endpoint, as it did before. It now always commits its barrier before it watches, so a leader that has been lost since then costs 3 s and not a watch's 8 s.

**Tests.** `adopter` `TestAnOldFollowerThatIsCutOffStopsNoBackup`, which failed first for both an idle and a busy cluster, and both testers' cases.

**A slip in the mend for a cut-off follower.** It took the old cluster's having the copy's revision to mean that no write had followed. A model tester showed that a copy which is one write ahead then passed by chance, in 16 of 24 tries. The shortcut again needs the copy to be at the goal's own revision. `TestAnOldFollowerThatIsCutOffStopsNoBackup` has a case of a copy that is ahead, which failed first. The tester's script needs the copy to apply a denied write, which it no longer does, so it was not rerun.
