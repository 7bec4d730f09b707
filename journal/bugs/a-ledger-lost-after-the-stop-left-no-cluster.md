# A ledger that was lost after the old members' stop left no cluster

**Found by** a model tester of adoption. [Stopping them before the opening](old-members-outlived-a-cutover.md) caused it, and no release has it.

**How it showed.** The operators lost their disks after a cutover had stopped the old members, and before the copy opened. The ledger was rebuilt, and the old members were started again. Neither cluster took a write, and `adopt start` said that the name was taken.

**Cause.** A lost adoption was recalled only through the old client ports. A stock member that starts with no quorum serves none, and the silent seats had half of the votes. Its peer port answers, but only the ledger had that URL.

**Fix.** The call that ends the relays, just before the stop, gives each new member the old cluster's ID, version and peer URLs. It keeps them on its volume. If no client port lists the old members, the recall asks those peer ports. The seats' names must still show that the cluster is this copy's.

**Option that lost.** Noting the decision in the copy's log, which would change how an entry is applied.

**Cost.** One small synced file in the cutover's pause. `--logins` is checked at the client ports, so it must be given in a second `adopt start`.

**What is left.** The stop does not wait for the note. If no new member has one, as when all run an earlier release, the recall fails as before.

**Tests.** `adopter` `TestAnAdoptionThatWasLostAfterTheStopIsResumedByThePeerPorts`, which fails without the fix, and `member` `TestAMemberOfACopyKeepsTheWayToAnOldClusterThatIsStopped`.
