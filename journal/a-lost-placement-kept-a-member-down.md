# A lost placement kept a member down

**Found by** a model tester of [the check for a machine's list of volumes](a-machine-with-no-list-disowned-its-volumes.md). On plain hosts, a machine lost `placements/` and kept `volumes/`. After the documented cure it started, and
its members stayed down for the 150 s that were watched. `requorum replace` healed each within seconds. No write was lost.

**Cause.** The agent starts no member that has no placement. The driver has its own row for the volume, so it answers each `start` as done, and never has the machine place it again. The planner has no timer for that.

**Still open.** The error and `docs/hosts.md` now say to replace the volumes, which is no fix. Three were considered, and none was built:

- Placing the volumes again at the machine's start. The old ports are unknown there, and their members may still run on them.
- Marking the placements as damaged, which gets a member replaced. With two such machines, sound volumes might then count as bad ones.
- A timer in the planner. It can't tell this from a start that waits minutes in the scheduler's queue during a storm.

**Test.** `TestAMemberWhosePlacementIsLostIsReplaced`, an expected failure.
