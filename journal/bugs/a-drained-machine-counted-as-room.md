# A drained machine counted as room

**Found by** a model tester of the clients, by reading. A test then showed it.

**Cause.** `requorum_volume_room` added up the free slots of every live machine. A drain empties a machine, so the figure rose just as the room that a recovery may use fell, and `RequorumFleetFull` stayed quiet.

**Fix.** Drained machines are left out, as they are from the checks of `apply`, `replace` and `restore`.

**Test.** `TestADrainedMachineCountsAsNoRoom`.
