# A rebuild reopened a generation whose keepers were unread

**Found by** a model tester of the control plane.

**How it showed.** On plain hosts, a cluster that lay wholly in a dead zone was recovered from the archive, and took a write. Its new machines then went off, every operator's disk was lost, and the first zone returned. The rebuild reopened the old generation with no override, and revision 3 got a second value.

**Cause.** Rule 16 blocks such a cluster while any machine is silent. But the list of machines was lost with the operators' disks, so none counted as silent. All three old volumes were read and unsealed, since the recovery had sealed only their mirrors.

**Fix.** A volume names its keepers. One that the platform does not know counts as a silent machine.

**Cost.** If the keepers of a majority are gone for good, together with all the operators' disks, the cluster needs an override.

**Test.** `restate` `TestAKeeperThatNothingListsIsASilentMachine`.
