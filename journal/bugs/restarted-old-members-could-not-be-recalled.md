# Restarted old members could not be recalled

**Found by** a model tester of the clients.

**How it showed.** Every disk of the ledger was lost once a cutover's seats had their votes, and before it was decided. The old members then restarted. After `ledger rebuild` the copy was `Blocked`, each `adopt start` exited 2 with "shop exists", and neither cluster took writes.

**Cause.** Stock etcd that starts with no quorum serves no client, so only its peer ports can list the seats. The copy's members kept those URLs, but only from the decision on. The old cluster needs its seats earlier, from their votes on.

**Fix.** The operator has each member of the copy keep the note before the first seat is promoted. The rest is as before: the record comes back in doubt, and no seat answers until the copy has said that it has not opened, and can no longer. It is a new call, since an earlier member would refuse a new field, and the call that carried the note ends clients' streams.

**Tests.** `adopter` `TestAnAdoptionThatWasLostAfterItsFirstVoteIsResumedByThePeerPorts`, which failed first, and `member` `TestAMemberOfACopyKeepsTheWayToAnOldClusterThatIsStopped`. The tester's script now passes, with no repeat of `adopt start`.

**Cost.** One synced write at each member before a cutover takes its votes, and 3 s for each try if a member is silent. Neither is part of the pause. A cutover goes on if no member takes the note, as when all are of an earlier release.
