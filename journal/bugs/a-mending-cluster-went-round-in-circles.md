# Under three lasting faults, a cluster went through learners for 900 s

**Found by** seed 441 of `TestChronicFaults`, once [new clusters waited for their mirrors](two-voters-opened-unmirrored.md).

**How it showed.** With a slow machine, a slow volume and a zone cut off, one machine was left that could take the fifth member. The cluster served throughout,
and tried seven learners, the slow machine twice, before it came to that one.

| cause | fix | test |
| --- | --- | --- |
| The slow volume had been on the good machine, and counted against it twice: when it held up the quorum, and when it failed to rejoin | One member is one setback on a machine | `TestASlowVolumeCountsAgainstItsMachineOnce` |
| The slow machine's setback ended after 5 minutes, while the tries still went on, so it passed for untried | A setback lasts while its volume waits to be deleted, for up to an hour more | `TestASetbackLastsUntilItsClusterIsWhole` |
| Three old volumes that failed to rejoin counted as new members, so the waits between tries came to 420 s | Only new members count | `TestAnOldVolumeThatFailsToRejoinDelaysNoNewMember` |
| Joiners went in the record's order. The cluster had one voter for 186 s, while a sound copy waited behind three that could not catch up | Among equals, the one with the fewest setbacks goes first | `TestAJoinerOnAMachineWithASetbackGoesLast` |

The four were measured only together, on the first 1,000 seeds. These are the slowest runs, in simulated seconds to their end:

| seed | before | after |
| --- | --- | --- |
| 441 | over the limit, at 997 | 533 |
| 682 | 710 | 466 |
| 683 | 583 | 421 |

The mean stayed at 120 s. Each learner that fails still costs a minute, since one that is slow or cut off may only be so for a moment.

**Cost.** A setback on record names its volume.
