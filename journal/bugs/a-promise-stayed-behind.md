# A promise stayed on the machine that its volume had left (loss-17)

**Found by** a model tester of the core, as what [the note on the machine](loss-17-a-promise-off-the-volume.md) left.

**How it showed.** On real processes, a follower's agent was paused. The follower's volume undid its last writes and moved, and the leader's was destroyed.
The cluster recovered by itself without 5 acknowledged writes, though the agent was back and its note showed them.

**Cause.** Only the agent that read a volume looked for a note, on its own machine.

**Fix.** Before a volume that has moved testifies or starts, the operator asks the machine that it left for the note. It also remembers the promise in each answer
of the member itself, which may live on under a hung agent. The higher goes with the request, and the volume must hold it.

**Cost.** One call for each reading or start of a moved volume, unless its old machine is silent or cut off. If that machine hangs just then, the wait ends when it is found silent, or after 5 s.

**What remains, and why no fix is possible.** The member is dead, and its agent stays silent until the volume has been read. Compare that with a run in which the machine
is dead for good and the last write was never made. The volume, the third member, the operators and the scheduler see the same in both: the scheduler calls a machine
unready after 50 s, paused or dead. The second run must recover after some finite wait, so the first, with a pause longer than that wait, recovers too. A wait would only move the
bound, and every dead zone would pay it. Only a third machine that hears of each write before it is acknowledged tells the runs apart, and that is `mirror: all`.

The operator keeps what it heard in memory. One that takes over asks the old machine again while the record still names it, and has lost the member's own word.

**Tests.** `TestAVolumeThatUndoesAWriteAsItLeavesAPausedAgentBlocks`, which loses writes without the call, and `TestAPromiseThatIsBroughtFromAnotherMachineMustBeKept`.
No test has an operator act on the member's own word alone. `TestAVolumeThatUndoesItsLastWriteAsItsMachineIsLost` is still the expected failure.
