package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

func TestARecoveryStepByStep(t *testing.T) {
	s := healthy(3)
	s.kill(2, 3)
	s.loseQuorum()
	require.Contains(t, s.next(), "detach c.2 on m2")
	require.Equal(t, fleet.Open, s.Cluster.Phase, "it closes only once a majority is in reach")

	s.arrive(2, 4)
	require.Subset(t, s.next(), []string{"seal c.1 on m1", "seal c.2 on m4"})
	require.Equal(t, fleet.Closing, s.Cluster.Phase)

	s.testify(1, 11, 1)
	s.testify(2, 12, 0)
	require.Contains(t, s.next(), "seal c.2 on m4")
	require.Nil(t, s.last.Certificate, "a volume that was only read does not count")

	s.testify(2, 12, 1)
	s.next()
	require.Equal(t, vol(2), s.last.Certificate.Origin.Source)
	require.EqualValues(t, 2, s.Cluster.Generation)
	require.EqualValues(t, 1, s.Cluster.Opened)
	for _, m := range s.Cluster.Members {
		require.EqualValues(t, 2, m.ID.Generation())
		require.EqualValues(t, 1, m.Former.Generation())
	}

	s.see(2, func(v *Seen) { v.Agent.Address = address(4) })
	require.Subset(t, s.next(), []string{"rewrite c.1 as warm on m1", "rewrite c.2 as source on m4"})

	source := &message.MemberState{Booted: true, Proved: true, Leader: s.member(2).ID, Membership: fleet.Membership{{ID: s.member(2).ID, URLs: []string{address(4).PeerURL()}}}}
	s.see(2, func(v *Seen) { v.Agent.Identity, v.Member = s.Cluster.Identity(*s.member(2)), source })
	s.see(1, func(v *Seen) {
		v.Agent.Identity, v.Member = s.Cluster.Identity(*s.member(1)), &message.MemberState{Booted: true}
	})
	s.next()
	require.Equal(t, fleet.Opening, s.Cluster.Phase, "one disk is too few (rule 15)")
	require.Nil(t, s.Cluster.Proposal)

	source.Mirrors = []message.MirrorStatus{{ID: s.Cluster.Mirrors[0].ID, Aligned: true}}
	require.Contains(t, s.next(), "renew c.2 on m4")
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	require.EqualValues(t, 2, s.Cluster.Opened)
	require.Contains(t, s.next(), "propose add-learner 200000004 through c.2")
}

func TestRule15AnOverrideOpensOnlyOnTwoVoters(t *testing.T) {
	s := healthy(1)
	s.Cluster.Spec.Members, s.Cluster.Phase, s.Cluster.Origin = 3, fleet.Opening, fleet.Origin{Source: vol(1), MinRevision: 1e9}
	s.add(fleet.Learner)
	require.Contains(t, s.next(), "propose promote 100000002 through c.1")
	require.Equal(t, s.member(2).ID, s.Cluster.Proposal.CaughtUp)
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	require.Empty(t, s.Cluster.Mirrors)

	s.Volumes[vol(1)].Member.Membership[1].Learner = false
	require.Subset(t, s.next(), []string{"renew c.1 on m1", "renew c.2 on m2"})
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestAnEmptyJoinerWaitsForAWarmOneAsLongAsItsCopyWouldTake(t *testing.T) {
	const addWarm, addEmpty = "propose add-learner 100000002 through c.1", "propose add-learner 100000003 through c.1"
	booting := func(databaseBytes int64) *scene {
		s := healthy(1)
		s.Cluster.Spec.Members = 3
		s.add(fleet.Joining).Former = 7
		s.add(fleet.Joining)
		s.see(1, func(v *Seen) { v.Member.Bytes = databaseBytes })
		s.see(2, func(v *Seen) { v.Member.Booted = false })
		return s
	}
	require.Contains(t, booting(16<<20).next(), addEmpty, "a small copy is quicker than any wait")

	s := booting(20 * copyBytesPerSecond)
	require.NotContains(t, s.after(19*time.Second), addEmpty)
	s.see(2, func(v *Seen) { v.Member.Booted = true })
	require.Contains(t, s.next(), addWarm)

	require.Contains(t, booting(20*copyBytesPerSecond).after(20*time.Second), addEmpty, "the warm one may never boot")

	s = booting(20 * copyBytesPerSecond)
	s.strand(2)
	s.see(1, func(v *Seen) { v.Member.Proved, v.Member.Leader = true, s.member(1).ID })
	require.Contains(t, s.next(), addEmpty, "a volume out of reach is not waited for")
}

func TestRule1ProofOfQuorumOutranksEveryHint(t *testing.T) {
	s := healthy(3)
	s.kill(2, 3)
	s.after(time.Hour)
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	require.Equal(t, Repair, s.last.Verdict)
}

func TestMembersThatCanResumeAreNotForced(t *testing.T) {
	s := healthy(3)
	s.Floors[fleet.FloorKey(s.member(2).ID)] = fleet.Floor{Commit: entry(9)}
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Member, v.Agent.Running = nil, false })
	}
	require.Equal(t, []string{"run c.1 on m1", "run c.2 on m2", "run c.3 on m3"}, s.next())
	require.Equal(t, fleet.Floor{Starts: 1, Commit: entry(9)}, s.last.Steps[1].Run.Floor, "the permit carries the floor (rule 7)")
	require.Nil(t, s.last.Record)
}

func TestAnUnwittingVoterDoesNotKeepADeadLeaderAlive(t *testing.T) {
	s := healthy(3)
	s.kill(1)
	s.loseQuorum()
	s.see(2, func(v *Seen) { v.Member.Leader, v.Member.Membership[1].Learner = s.member(1).ID, true })
	s.after(electionGrace)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestRule6AGenerationWhoseLeaderCommitsNothingIsAbandoned(t *testing.T) {
	for voters, want := range map[int]fleet.Phase{1: fleet.Opening, 2: fleet.Closing} { // one alone is only slow
		s := healthy(voters)
		s.Cluster.Phase, s.Cluster.Origin.Source = fleet.Opening, vol(1)
		for n := 1; n <= voters; n++ {
			s.see(n, func(v *Seen) { v.Member.Proved = false })
		}
		s.next()
		require.Equal(t, fleet.Opening, s.Cluster.Phase)
		s.after(electionGrace)
		require.Equal(t, want, s.Cluster.Phase)
	}
}

func TestRule2AClosedGenerationGetsNoPermit(t *testing.T) {
	s := healthy(3)
	s.Cluster.Phase = fleet.Closing
	s.see(3, func(v *Seen) { v.Member, v.Agent.Running = nil, false })
	require.Equal(t, []string{"seal c.1 on m1", "seal c.2 on m2", "seal c.3 on m3"}, s.next())
	require.Equal(t, fleet.Closing, s.Cluster.Phase, "even though it has a quorum again")
}

func TestRule10BlocksUntilAVolumeReturns(t *testing.T) {
	s := healthy(3)
	s.strand(2, 3)
	require.Equal(t, []string{"read c.1 on m1"}, s.next())

	s.testify(1, 12, 0)
	s.after(time.Hour)
	require.Equal(t, Blocked, s.last.Verdict)
	require.Equal(t, []fleet.VolumeID{vol(2), vol(3)}, s.Cluster.Blocked.Missing)
	require.Equal(t, fleet.Open, s.Cluster.Phase, "so that its members can simply come back")

	s.arrive(3, 4)
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	require.Nil(t, s.Cluster.Blocked)
}

func TestRule11AnOverrideWaitsOutTheLease(t *testing.T) {
	s := overridden()
	s.after(lease)
	require.Nil(t, s.last.Certificate, "clocks may run at different rates")

	s.memory = nil
	s.after(lease)
	require.Nil(t, s.last.Certificate, "an operator that takes over starts again")

	s.Now = s.Now.Add(lease / 10)
	s.next()
	require.NotNil(t, s.last.Certificate.Override)
	require.Len(t, s.Cluster.Retired, 2)
	for _, r := range s.Cluster.Retired {
		require.True(t, r.Keep, "%s may hold the lost writes", r.Volume)
	}
}

func TestRule11AVoterThatIsLeavingFencesNobody(t *testing.T) {
	s := overridden()
	s.member(1).Evict = &fleet.Eviction{}
	s.after(time.Hour)
	require.Nil(t, s.last.Certificate)
	require.Equal(t, Blocked, s.last.Verdict, "it needs a person")
	require.Equal(t, &s.Cluster.Override.Block, s.Cluster.Blocked)

	s.Cluster.Override.ConfirmedStopped = true
	s.next()
	require.NotNil(t, s.last.Certificate)
	require.Nil(t, s.Cluster.Blocked)
}

func TestAnOverriddenSourceIsRewrittenDespiteItsFormerFaults(t *testing.T) {
	s := overridden()
	s.after(2 * lease)
	s.see(1, func(v *Seen) { v.Agent.Fault, v.Agent.Crashes = fleet.Refuse(fleet.Damaged, "its log"), crashLoop })
	require.Contains(t, s.next(), "rewrite c.1 as source on m1")

	s.see(1, func(v *Seen) { v.RewriteFailed = fleet.Refuse(fleet.Damaged, "its database") })
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase, "a failed rewrite does abandon the generation")
}

func TestANewClusterIsARecoveryFromNothing(t *testing.T) {
	s := healthy(3)
	s.Cluster, s.Volumes = fleet.NewCluster("uid", fleet.Spec{Name: "c", Members: 3, Layout: []string{"z5", "r4", "m1"}}), nil
	s.next()
	require.EqualValues(t, 1, s.last.Certificate.Generation)
	require.Equal(t, []string{"create c.1 on m5", "create c.2 on m4", "create c.3 on m1"}, s.next())
	require.Equal(t, scheduling.Create, s.last.Steps[0].Call().Verb)
}

func TestASourceThatKeepsCrashingGivesWay(t *testing.T) {
	abandoned := func(otherLast int) *scene {
		s := healthy(3)
		s.strand(3)
		s.Cluster.Phase = fleet.Closing
		s.testify(1, 12, 1)
		s.testify(2, otherLast, 1)
		s.next()
		s.Cluster.Phase, s.member(1).Failed = fleet.Closing, 2
		s.testify(1, 12, 2)
		s.testify(2, otherLast, 2)
		s.next()
		return s
	}
	require.Equal(t, vol(2), abandoned(12).last.Certificate.Origin.Source)

	origin := abandoned(11).last.Certificate.Origin
	require.Equal(t, vol(2), origin.Source)
	require.Equal(t, []fleet.Stretch{{Volume: vol(1), Machine: "m1", After: entry(11), Last: entry(12)}}, origin.Tail, "its log still counts")
}

func TestRule10AnOverrideMovesTheRevisionPastTheLastOne(t *testing.T) {
	s := overridden()
	const earlier = 7_000_000_000
	s.Cluster.History = earlier
	s.after(2 * lease)
	require.Greater(t, s.Cluster.Origin.MinRevision, fleet.Revision(earlier))
	require.Equal(t, s.Cluster.Origin.MinRevision, s.Cluster.History)
}

func TestRule11TheFenceOfAnAbandonedGenerationStands(t *testing.T) {
	s := healthy(3)
	s.strand(3)
	s.Cluster.Phase = fleet.Closing
	s.testify(1, 11, 1)
	s.testify(2, 12, 1)
	s.next()
	s.strand(2)
	s.next()
	s.testify(1, 11, 2)
	s.after(time.Second)
	s.Cluster.Override = &fleet.Override{Block: *s.Cluster.Blocked}
	s.next()
	require.NotNil(t, s.last.Certificate, "c.3 has had no majority since the first certificate")
}

func TestRule6AGenerationDoesNotWaitForAJoinerThatIsNeverAdded(t *testing.T) {
	s := healthy(3)
	s.Cluster.Phase, s.Cluster.Origin = fleet.Opening, fleet.Origin{Source: vol(1)}
	s.member(3).Role, s.member(3).Former, s.member(3).Evict = fleet.Joining, 1, &fleet.Eviction{}
	s.Volumes[vol(1)].Member.Membership = s.membership()
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestASoundWitnessRejoinsThoughItWasToBeReplaced(t *testing.T) {
	s := healthy(3)
	s.strand(3)
	s.Cluster.Phase, s.member(2).Evict, s.member(3).Evict = fleet.Closing, &fleet.Eviction{}, &fleet.Eviction{}
	s.testify(1, 10, 1)
	s.testify(2, 10, 1)
	s.next()
	require.Nil(t, s.member(2).Evict)
	require.NotNil(t, s.member(3).Evict)
}

func TestRule10NobodyIsToldToWaitForADestroyedVolume(t *testing.T) {
	s := healthy(3)
	s.strand(2, 3)
	s.testify(1, 12, 0)
	destroy := func(n int) { s.see(n, func(v *Seen) { v.Where.Status = scheduling.Gone }) }
	destroy(2)
	s.next()
	require.Equal(t, []fleet.VolumeID{vol(3)}, s.last.Block.Missing)
	require.Equal(t, fleet.Empty, s.last.Problems[vol(2)].Reason)

	destroy(3)
	s.next()
	require.Equal(t, fleet.Empty, s.last.Block.Cause)
	require.Empty(t, s.last.Block.Missing)
	require.Contains(t, s.last.Conclusion, "Too few of its volumes still exist")
}

func TestRule6WhatAnAbandonedGenerationCommittedIsCheckedExactly(t *testing.T) {
	s := healthy(3)
	s.Cluster.Phase = fleet.Closing
	for n := 1; n <= 3; n++ {
		s.testify(n, 10, 1)
	}
	s.next()
	for n := 1; n <= 3; n++ {
		s.testify(n, 10, 2)
	}
	s.see(3, func(v *Seen) { v.Agent.Identity.Member = fleet.NewMemberID(2, 6) })
	s.Cluster.Generation, s.Cluster.Origin.Committed = 3, entry(8)
	require.Equal(t, []string{"rewrite c.1 as source on m1", "rewrite c.2 as warm on m2", "rewrite c.3 as warm on m3", "seal mirror n0x1 on m4", "seal mirror n0x2 on m5"}, s.next())
	require.EqualValues(t, 10, s.last.Steps[1].Rewrite.Shared)
	require.EqualValues(t, 8, s.last.Steps[2].Rewrite.Shared)

	s.Cluster.Generation, s.Cluster.Origin.After, s.member(3).Former = 4, 3, fleet.NewMemberID(3, 9) // it missed a generation that opened
	s.next()
	require.Zero(t, s.last.Steps[2].Rewrite.Shared)

	log := fleet.Log{Base: entry(20), Last: entry(30)}
	require.True(t, log.Shows(entry(19), 19))
	require.False(t, log.Shows(entry(19), 18))
	require.True(t, log.Shows(entry(20), 0))
}

func TestRule11ADamagedVoterFencesToo(t *testing.T) {
	s := overridden()
	s.Volumes[vol(1)].Testimony.Fault = fleet.Refuse(fleet.Damaged, "its log is cut short")
	s.after(lease)
	require.Nil(t, s.last.Certificate)
	s.after(lease / 10)
	require.NotNil(t, s.last.Certificate)
}

func TestRule11AnOldCopyOnAnotherMachineFencesNobody(t *testing.T) {
	s := overridden()
	s.arrive(1, 4)
	s.testify(1, 12, 1)
	s.member(1).Starts = 2
	s.after(time.Hour)
	require.Nil(t, s.last.Certificate)
	require.Contains(t, s.last.Conclusion, "--confirm-stopped")
}

func TestRule11OnlySealsThatStopAMajoritySpareTheWait(t *testing.T) {
	oldCopiesOn := func(second, third int) *scene {
		s := healthy(3)
		s.loseQuorum()
		s.Cluster.Phase = fleet.Closing
		s.testify(1, 12, 1)
		for n, machine := range map[int]int{2: second, 3: third} {
			s.arrive(n, machine)
			s.testify(n, 10, 1)
			s.member(n).Starts = 2
		}
		s.after(replaceGrace)
		s.Cluster.Override = &fleet.Override{Block: *s.Cluster.Blocked}
		return s
	}
	s := oldCopiesOn(2, 3)
	s.next()
	require.NotNil(t, s.last.Certificate, "each member's own agent has stopped it")

	s = oldCopiesOn(2, 3)
	s.Policy.Clocks = fleet.ClocksMayStop
	s.after(time.Hour)
	require.EqualValues(t, 1, s.Cluster.Generation, "m2 and m3 may be restored copies of VMs that still serve")

	s = oldCopiesOn(2, 5)
	s.next()
	require.NotNil(t, s.last.Certificate, "c.3 is no majority by itself")

	s = oldCopiesOn(4, 5)
	s.after(lease)
	require.EqualValues(t, 1, s.Cluster.Generation, "the real disks of c.2 and c.3 may still serve, on m2 and m3")
	s.after(lease / 10)
	require.NotNil(t, s.last.Certificate)
}

func TestAVolumeThatCannotBeSealedHoldsUpNoOther(t *testing.T) {
	s := healthy(3)
	s.kill(3)
	s.loseQuorum()
	s.Cluster.Phase = fleet.Closing
	s.testify(1, 12, 1)
	require.Contains(t, s.after(hedgeDelay), "detach c.3 on m3")
}

func TestVolumesThatDoNotTestifyAreWaitedForTogether(t *testing.T) {
	s := healthy(3)
	s.loseQuorum()
	s.Cluster.Phase = fleet.Closing
	s.after(replaceGrace)
	require.Equal(t, Blocked, s.last.Verdict)
}

func TestVolumesThatAreAllFullBlockAndSayWhy(t *testing.T) {
	s := healthy(3)
	s.Cluster.Phase = fleet.Closing
	for n := 1; n <= 3; n++ {
		s.testify(n, 10, 1)
	}
	s.next()
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.RewriteFailed = fleet.Refuse(fleet.Unchecked, "no space left on device") })
	}
	s.after(replaceGrace)
	require.Equal(t, Blocked, s.last.Verdict)
	require.Contains(t, s.last.Problems[vol(2)].Detail, "no space left")

	require.Subset(t, s.after(time.Hour), []string{"rewrite c.1 as source on m1", "rewrite c.2 as warm on m2"}, "room may have been made")
	require.EqualValues(t, 2, s.Cluster.Generation, "a try costs no generation")

	s.see(2, func(v *Seen) { v.RewriteFailed = nil })
	s.after(restartGrace)
	require.Equal(t, fleet.Closing, s.Cluster.Phase, "c.2 has room now")
}

func TestOneLostBarrierDoesNotForceAClusterWhoseLeaderIsInSight(t *testing.T) {
	s := healthy(3)
	s.kill(2)
	s.arrive(3, 4)
	s.see(3, func(v *Seen) { v.Member = nil })
	s.Volumes[vol(1)].Member.Proved = false
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	s.after(proofGrace)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestAClusterThatIsDownSharesAMachineIfThereIsNoOther(t *testing.T) {
	s := healthy(3)
	s.kill(2, 3, 4)
	s.loseQuorum()
	s.see(2, func(v *Seen) { v.Where.Machine = "" })
	require.Contains(t, s.next(), "attach c.2 on m5")
	s.kill(5)
	require.Contains(t, s.next(), "attach c.2 on m1")
}
