# A floor stood still while its member went on (loss-26)

**Found by** model testers of stored data.

**How it showed.** With a follower's agent hung, or its database being defragmented, a rollback of 15 s resumed as a voter. With the leader's volume lost, 20 of 20
writes were gone, though the operators held the leader's floor, which covered them all.

**Cause.** A member's floor waited for its database's lock, and travelled only through its agent. A majority that resumed was checked only against its own floors.

**Fix.** The floor is read from Raft alone, and takes whichever revision was last seen. An operator takes it from the member's own answer too. Before permits
complete a majority, one of those voters must show the highest floor of any member, by its own floor or by its log. Otherwise the generation closes, and the
rules of a recovery decide. The [promise on the machine](loss-17-a-promise-off-the-volume.md) covers restarts that need no permit.

**Cost.** A majority whose floors are all behind an absent member's has its logs read once more before it starts.

**Tests.** `TestAFloorRisesWhileADefragmentationHoldsTheDatabase` and `TestAMajorityResumesOnlyIfItHoldsEveryFloor`.
