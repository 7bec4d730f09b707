# A restored copy of a machine counted as the machine

**Found by** a model tester of the plain-hosts platform.

**How it showed.** A zone was cut off and served on. Snapshots of two of its machines were restored elsewhere and joined at new addresses. Their volumes
were seen to be rolled back, and still counted as a sealed majority. An override needed no `--confirm-stopped`, and both sides acknowledged writes. With copies
that were made after the cut, the recovery was automatic.

**Cause.** A seal on the member's own machine was taken to have stopped it. A machine is known by its name and key, and a copy has both.

**Fix.** `join` refuses a new address without `--confirm-stopped`, and the operator logs that word. The chart gives it, since only one pod can have a disk.
And where clocks may stop, which means VMs, a volume that has gone back is no seal even on its own machine.

**Cost.** There, an override that rests on rolled-back volumes needs `--confirm-stopped`.

**What remains.** A copy that lacks nothing and runs at the original's own address, while that is cut off, is the same machine to every check. Only the platform
that made it can tell them apart. The same goes for a false `--confirm-stopped`.

**Tests.** `hosts` `TestAGatewayFollowsAMachineToItsNewAddressAndStartsAlone`, `plan` `TestRule11OnlySealsThatStopAMajoritySpareTheWait`.
