# An adopted lease began short

**Found by** a model tester of suspected losses, and a model tester of adoption.

**How it showed.** A lease of 330 s had 39 s after a cutover, and its lock got a second holder. And where the old cluster had an election time-out of 5 s, a lease of 5 s made the cutover give up.

**Cause.** The copy kept a checkpoint, and the renewal that cleared it fell in a gap that a snapshot filled. And etcd raises a TTL by its own time-out as it applies a grant, so one entry gave 8 s there and 5 s here. A lease that was granted after the comparison would have stayed short.

**Fix.** Checkpoints are not fed, and those of the first snapshot are cleared just before the opening. The operator learns the least TTL by taking a lease, and feeds that. A gap in which a lease's ID came back with a longer TTL gives the adoption up.

**Options that lost.** To clear them as the opening is applied, which a member of the last release would not do. And to send both requests in one batch: an inquiry after a rebuild could see the first, and conclude that the second was void.

**Cost.** One more round in the pause if there are checkpoints, and one short lease in the old cluster for each attempt.

**Tests.** `adopter` `TestACopyOpensWithNoCheckpoint` and `TestACopyIsFedTheTTLThatTheOldClusterGranted`.
