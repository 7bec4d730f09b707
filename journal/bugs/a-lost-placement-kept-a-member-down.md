# A lost placement kept a member down

**Found by** a model tester of [the check for a machine's list of volumes](a-machine-with-no-list-disowned-its-volumes.md). On plain hosts, a machine lost `placements/` and kept `volumes/`. After the documented cure it started, and
its members stayed down for the 150 s that were watched. `requorum replace` healed each within seconds. No write was lost.

**Cause.** The agent starts no member that has no placement. The driver has its own row for the volume, so it answers each `start` as done, and never has the machine place it again. The planner has no timer for that.

**Fix.** The driver passes a `start` on to the machine, with the port on record. If the volume's directory is there and its placement is not, the machine places it again. If a newer volume has taken the port it chooses another,
and the record follows its next list. It makes no directory, so a late call brings back nothing that was deleted.

**Cost.** A `start` on plain hosts is now a call, `disks/place`. A machine of the last release refuses it, and its members stay down as before. A retired volume gets no `start`, so the machine still does not list it.

Three other ways were turned down first:

- Placing the volumes again at the machine's start. The old ports are unknown there, and their members may still run on them.
- Marking the placements as damaged, which gets a member replaced. With two such machines, sound volumes might then count as bad ones.
- A timer in the planner. It can't tell this from a start that waits minutes in the scheduler's queue during a storm.

**Tests.** `hosts` `TestAStartPlacesAVolumeWhosePlacementIsLost` and `acceptance` `TestMembersWhosePlacementsAreLostStartAgain`. They replace an expected failure of the planner's, which asked for the timer.
