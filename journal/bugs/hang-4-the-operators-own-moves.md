# hang-4: the operator's own moves stopped writes

**Found by** model testers of grey failures, of public reports of etcd failures, and on separate machines.

**How it showed.** A drain beside a slow follower stopped writes. Growth that stuck at four voters made a zone's loss block the cluster. An operator in a
flapping zone forced sound clusters into new generations. Planned restarts cut calls off, and a zone's short absence gave another zone a majority.

**Cause.** A change of voters asked only whether the others had booted, and not what would be left if it stopped halfway. An operator believed its own silence
as soon as its link returned. A member was stopped with its calls in flight.

**Fix.** [No change by choice rests the quorum on a slow member](../decisions/every-wait-ends.md#progress-not-signs-of-life), a fourth voter waits for the fifth, and
[a zone has 30 s to return](../decisions/every-wait-ends.md#a-zone-that-is-away). An operator [takes back its share](../../docs/internals/architecture.md#reports) only
once it has the others' word. A member [finishes its calls](../decisions/tenants-and-restarts.md) first.

The test of the operator cuts it off, and does not make its link flap; a fault script did that.

**Still open.** A zone that no working operator can reach looks dead, so a majority that serves there is replaced, with nothing lost.
`TestAMajorityThatServesBehindAPartitionIsLeftAlone` is the expected failure.

No fix is possible while a dead zone is recovered unaided. Take a run in which the zone dies at some moment: the operators must close the generation within some time. Take another
in which the zone is cut off at that moment, for longer than that time. No message leaves the zone in either, so the operators act alike, and close it under a majority that serves.

So any rule that spares the living zone also holds up
the recovery of a dead one, and a wait only picks the length of partition that is survived. The
word of a gateway that reaches both sides would tell them apart in some partitions, but not for clients inside the zone, and it would let a gateway that is
wrong hold up every recovery. Safety does not rest on the guess: the seals stop the old majority from committing before the new generation begins.

**Tests.** `TestAGoodVoterStaysUntilItsSuccessorVotesIfAnotherIsSlow`, `TestAFourthVoterWaitsForTheFifth`, `TestAnOperatorThatIsCutOffForcesNothing`,
`TestAPlannedStopOrRemovalFailsNoWrite` and `TestAZoneThatIsAwayForFifteenSecondsKeepsItsMembers`.
