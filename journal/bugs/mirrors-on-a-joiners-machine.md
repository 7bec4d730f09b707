# Two mirrors stayed on a joiner's machine

**Found by** a model tester of the placement of new clusters. It cost availability only.

**How it showed.** With two of a zone's three machines dead, one new cluster in four had both of its first mirrors on its third member's machine.

| cause | fix | test |
| --- | --- | --- |
| A keeper was ranked by its distance from voters and learners before joiners were counted, so the joiner's zone looked empty | A joiner's machine ranks as a member's | `TestAMirrorKeepsOffAJoinersMachineThoughItsZoneHasNoOther` |
| Nothing moved a mirror off another member's machine, whichever of the two came first | Under `all` it moves once a machine as far from its member is free | `TestUnderAllAMirrorLeavesAMembersMachine` |
| Found while writing that: a mirror was compared only with machines that had none yet. If just one was better, the new mirror there was released as soon as it was in force, and made again, for ever | The best of a member's mirrors is compared | `TestAMirrorMovesToTheOnlyBetterMachine` |

**Not chosen.** Counting a joiner's rack and zone too. In a hot recovery most joiners are on machines that have just died.

**Cost.** Under `all`, one more new mirror each time that a member comes to a keeper's machine.
