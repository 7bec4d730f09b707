# Retired volumes that failed as the source took turns for ever

**Found by** a model tester of the core, in a random run with small disks, and then with a script.

**How it showed.** Every current volume was lost, and two retired ones came back with 200 KB free, for a tail of 2 MB. Each was
the source in turn, from generation 3 to 14 in 70 s. The cluster stayed `Recovering`, so `plan` offered no override. In the random run a
lone voter with a whole database had once been passed over as slow, and never had another turn. No write was lost.

**Cause.** Only a member's record said that it had failed as the source. A volume that is recalled is no witness of the generation that
last opened, so it is retired again as soon as it gives way. It then looked untried, and an untried copy takes over at once.

**Fix.** `Retired.Failed` keeps the mark through a retirement and a recall, until a generation opens. The planner treats it as it does a
member's. The script now shows `Blocked` after 13 s, and each turn is twice as long as the last. With room on either
volume the cluster was whole 8 s later, with every key.

The first form of the fix had two faults. `plan` said that such a volume was not known to hold the history, and now gives its failure. And if the
mirror was then lost too, no turn could come and no override could use the volume, so the marks are dropped when even the failed copies prove no origin.

**Tests.** `TestRetiredVolumesThatFailAsTheSourceBlockTheCluster`, `TestAVoterThatWasOnceSlowHasATurnAfterTheRetiredVolumes`,
`TestAnOverrideMayUseARetiredVolumeThatCanHaveNoMoreTurns` and `TestAnOpeningClearsARetiredVolumesFailure` in `internal/core/plan`. Each fails without the fix.

**The lone voter.** The tester also suspected that its database had been dropped for older ones. The logs show that its keeper's disk was full. A
member's latency includes the wait for its mirror, so it gave way as slow. The next generation began from that mirror's log, which had every
acknowledged write, and the voter stayed on record as a joiner with its database. Only the endless turns kept it from being the source again.

| not done | why |
| --- | --- |
| Rank a failed retired volume last, and still count it as a base | It would always beat a member that has failed, and `plan` would offer a volume that can't be rewritten |
| Rebuild from the archive once every base has failed | A member that fails does not lead there either. The cluster is `Blocked`, as promised, and goes on when there is room |
