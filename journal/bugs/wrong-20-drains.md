# wrong-20: drains that did not do what they said

**Found by** a model tester of the commands.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Two drains at once drained every machine | The check came before the update | It is part of it | `TestOfTwoDrainsAtOnceTheSecondSeesTheFirst` |
| A drain that left four machines for five members exited 0, and never ended | It counted free volumes | The members that must move are matched to machines with room and none of their cluster | `TestADrainNeedsAnotherMachineForEachMember`, `TestADrainThatLeavesTooFewMachinesForAClusterIsRefused` |
| A cluster made just after a drain got a voter on a drained machine | The picture of the machines is up to a second old | A look lays the ledger's drains over it | `TestADrainIsInThePictureBeforeTheNextIsPublished` |
| A volume that an override kept never left | Only members were moved | It is sealed and detached, and `salvage` attaches it elsewhere | `TestAKeptVolumeLeavesADrainedMachineOnceItIsSealed` |

The first try at the kept volume passed its own test and did nothing: the operator vetoes a detach from a machine that answers. The step now says that the volume is unused.

Counting machines for each cluster alone is not enough: two clusters may both need the one place that is left.

On plain hosts a kept volume is on the machine's own disk. Refusing the drain would keep the members there too, so they are moved, and the command exits 1 and names the volume.
