# A sick zone set off a loop of recoveries

**Found by** a model tester of clients' records.

**How it showed.** On three machines, one zone counted as sick and a machine in another stopped. The operator closed the sound quorum that was left, and the cluster took no write for 28 s of 30.

**Cause.** `mayLeaveHot` asked whether there was evidence to leave with, but not whether the next generation could open without the sick place. With no keeper outside, it waited 10 s for a mirror, opened by promoting the sick member, and was closed for that member again.

**Fix.** A quorum is given up only if another well machine could keep the source's mirror, and has not just failed at that. The second condition is for a keeper that looks well and can't be reached. Such a cluster now stays slow in its sick place.

**Test.** `plan` `TestAQuorumIsNotGivenUpForASickPlaceWithNoKeeperOutsideIt`.
