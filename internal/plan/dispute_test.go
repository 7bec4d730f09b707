package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

var right, wrong = api.HashReply{Hash: 1}, api.HashReply{Hash: 2}

// disputed has a leader and its copy, c.3, against c.2.
func disputed() *scene {
	s := healthy(3)
	s.member(3).Copied = true
	s.hash(wrong, right, wrong)
	return s
}

// obey has every running member hear its ruling.
func (s *scene) obey() {
	for _, m := range s.Cluster.Members {
		if state := s.Volumes[m.Volume].Member; state != nil {
			state.Ruling = s.Cluster.Ruling(m)
		}
	}
}

func (s *scene) barred() (volumes []fleet.VolumeID) {
	for _, m := range s.Cluster.Members {
		if m.Role == fleet.Voter && s.Cluster.Ruling(m).Bars() {
			volumes = append(volumes, m.Volume)
		}
	}
	return volumes
}

func TestADisputeBarsEveryCopyUntilAPersonChooses(t *testing.T) {
	s := disputed()
	require.Len(t, s.last.Steps, 3, "the bars go out with the record")
	require.ElementsMatch(t, []string{"bar c.1 on m1", "bar c.2 on m2", "bar c.3 on m3"}, s.next())
	require.Contains(t, s.last.Conclusion, "answers no client")
	s.obey()
	require.Empty(t, s.after(time.Hour))
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	for _, line := range Assess(s.Observation, s.memory).Volumes {
		require.ErrorContains(t, line.Problem, "barred")
	}

	s.Cluster.Condemn(vol(3), "a person asked")
	require.Contains(t, s.next(), "clear c.2 on m2")
	require.Equal(t, []fleet.VolumeID{vol(1), vol(3)}, s.barred())
}

func TestADisputeOnRecordFromBeforeRulingsBars(t *testing.T) {
	s := healthy(3)
	s.Cluster.Dispute = "its copies differ"
	require.Contains(t, s.next(), "bar c.1 on m1")
}

func TestAnOriginalThatReturnsBreaksTheTie(t *testing.T) {
	s := healthy(3)
	s.hash(wrong, right)
	require.Len(t, s.barred(), 3)
	s.obey()
	s.Comparison = &Comparison{s.member(1).ID: wrong, s.member(3).ID: right}
	s.next()
	require.Len(t, s.barred(), 3, "it has yet to be compared with the other side")
	s.hash(wrong, right, right)
	require.Equal(t, []fleet.VolumeID{vol(1)}, s.barred())
	require.Subset(t, s.next(), []string{"clear c.2 on m2", "clear c.3 on m3"})
}

func TestAVoterThatWasCaughtUpByASnapshotOutvotesNobody(t *testing.T) {
	overwritten := func(r api.HashReply) api.HashReply { r.Overwrites = 1; return r }
	s := healthy(3)
	s.hash(wrong, right, overwritten(wrong))
	require.False(t, s.member(2).Unsound())
	require.Len(t, s.barred(), 3)

	s = healthy(3)
	s.hash(right, right, overwritten(right))
	require.True(t, s.Cluster.IsVerified())
	s.hash(right, wrong, overwritten(right))
	require.Equal(t, []fleet.VolumeID{vol(2)}, s.barred(), "it is an original again once all have agreed")
}

func TestASideThatIsOverwrittenWhileTheOtherIsAwayIsNamed(t *testing.T) {
	s := healthy(3)
	s.member(3).Copied = true
	s.hash(wrong, right)
	require.NotContains(t, s.Cluster.Dispute, "overwritten")
	overwritten := wrong
	overwritten.Overwrites = 1
	s.Comparison = &Comparison{s.member(2).ID: overwritten, s.member(3).ID: wrong}
	s.next()
	require.Contains(t, s.Cluster.Dispute, "Raft has overwritten c.2")
}

func TestACopyWhoseOriginalIsGoneIsNotOutvotedByOneOriginal(t *testing.T) {
	s := healthy(3)
	s.member(2).Copied, s.member(3).Copied = true, true
	s.hash(wrong, right, wrong)
	require.False(t, s.member(2).Unsound())
	require.Len(t, s.barred(), 3)
}

func TestAVoterOnNoSideStaysBarredUntilItIsCompared(t *testing.T) {
	s := healthy(3)
	s.hash(right, wrong)
	s.Cluster.Condemn(vol(2), "a person asked")
	require.Equal(t, []fleet.VolumeID{vol(2), vol(3)}, s.barred())
	s.obey()
	s.hash(right, wrong, right)
	require.Contains(t, s.next(), "clear c.3 on m3")
}

func TestASideIsNotOutvotedByItsAbsence(t *testing.T) {
	s := disputed()
	s.kill(2)
	s.see(2, func(v *Seen) { v.Where.Status = orchestrator.Unreachable })
	s.after(time.Hour)
	s.next()
	require.True(t, s.Cluster.Settled(), "a copy of the leader would take its place")

	s.Comparison = &Comparison{s.member(1).ID: wrong, s.member(3).ID: wrong}
	s.next()
	require.Contains(t, s.Cluster.Dispute, "c.1 and c.3 against c.2")
}

func TestASideThatIsDestroyedOrOverwrittenStillNeedsAPerson(t *testing.T) {
	s := disputed()
	s.see(2, func(v *Seen) { v.Member.Booted = false })
	s.next()
	require.True(t, s.member(2).Doubted && s.Cluster.AwaitsComparison())
	s.see(2, func(v *Seen) { v.Member.Booted = true })
	s.hash(wrong, wrong, wrong)
	require.Len(t, s.barred(), 3)
	require.Contains(t, s.Cluster.Dispute, "overwritten")

	s.see(2, func(v *Seen) { v.Member, v.Agent, v.Where.Status = nil, nil, orchestrator.Gone })
	s.next()
	require.NotNil(t, s.member(2).Evict)
	for _, n := range []int{1, 3} {
		s.see(n, func(v *Seen) { v.Member.Membership = slices.Delete(s.membership(), 1, 2) })
	}
	s.next()
	require.True(t, s.Cluster.HasRetired(vol(2)))
	s.Comparison = &Comparison{s.member(1).ID: wrong, s.member(3).ID: wrong}
	s.next()
	require.Len(t, s.barred(), 2)

	s.Cluster.Condemn(vol(2), "a person asked")
	require.Empty(t, s.barred())
}

func TestADisputeTakesBackAnEviction(t *testing.T) {
	s := healthy(3)
	s.member(2).Evict = &fleet.Eviction{Why: "its machine is drained"}
	s.hash(wrong, right)
	require.Nil(t, s.member(2).Evict)
}

func TestALearnerIsBarredBeforeItIsPromoted(t *testing.T) {
	s := disputed()
	s.Cluster.Spec.Members = 4
	s.obey()
	s.add(fleet.Learner).Copied = true
	require.Equal(t, []string{"bar c.4 on m4"}, s.next())
	s.obey()
	s.next()
	require.Equal(t, fleet.Promote, s.Cluster.Proposal.Kind)
}

func TestNothingIsCopiedFromAWrongLeaderWhileTheRightCopyIsAway(t *testing.T) {
	s := disputed()
	s.Cluster.Condemn(vol(1), "a person asked")
	s.add(fleet.Joining)
	s.kill(2)
	s.see(2, func(v *Seen) { v.Where.Status = orchestrator.Unreachable })
	s.after(time.Hour)
	require.Nil(t, s.Cluster.Proposal)
	require.Contains(t, s.last.Conclusion, "waits for c.2 to return")

	s.Cluster.Condemn(vol(2), "it will never return")
	s.next()
	require.Equal(t, fleet.AddLearner, s.Cluster.Proposal.Kind)
	require.True(t, s.member(4).Doubted)
}

func TestALearnerOfAWrongLeaderDoesNotReplaceTheRightCopy(t *testing.T) {
	s := disputed()
	s.Cluster.Condemn(vol(1), "a person asked")
	s.add(fleet.Learner).Doubted = true
	s.obey()
	s.kill(2)
	s.see(2, func(v *Seen) { v.Where.Status = orchestrator.Unreachable })
	s.after(replaceGrace)
	require.NotNil(t, s.member(2).Evict)
	require.Nil(t, s.Cluster.Proposal)
}

func TestABarOutlastsTheLedger(t *testing.T) {
	s := disputed()
	s.obey()
	s.Cluster = healthy(3).Cluster
	s.next()
	require.Len(t, s.barred(), 3)
	s.hash(wrong, right, wrong)
	require.NotEmpty(t, s.Cluster.Dispute, "which of them is a copy was lost")
	s.Cluster.Condemn(vol(1), "a person asked")
	require.Contains(t, s.next(), "clear c.2 on m2")
}

func TestACopyOfASideThatIsAwayIsCondemnedWithIt(t *testing.T) {
	s := healthy(3)
	s.member(3).Copied = true
	s.hash(wrong, right)
	s.Comparison = &Comparison{s.member(2).ID: right, s.member(3).ID: wrong}
	s.next()
	require.Contains(t, s.Cluster.Dispute, "c.1 and c.3 against c.2")
	s.Cluster.Condemn(vol(1), "a person asked")
	require.True(t, s.member(3).Unsound(), "or it would open the dispute again")
}

func TestCopiesDoNotOutvoteForOriginalsThatAreAway(t *testing.T) {
	s := healthy(5)
	s.member(4).Copied, s.member(5).Copied = true, true
	s.hash(right, right, wrong)
	for range 2 {
		s.member(1).Role, s.member(2).Role = fleet.Joining, fleet.Joining
		p := planner{Observation: s.Observation, next: s.Cluster}
		p.judgeCopies(Comparison{s.member(3).ID: wrong, s.member(4).ID: {Hash: 3}, s.member(5).ID: {Hash: 3}})
		s.Cluster = p.next
		require.NotEmpty(t, s.Cluster.Dispute)
	}
}

func TestOnlyAMemberThatNeverJoinedComesOutOfARecoveryAsACopy(t *testing.T) {
	s := healthy(3)
	s.add(fleet.Joining)
	s.Cluster.Phase = fleet.Closing
	for n := 1; n <= 3; n++ {
		s.testify(n, 12, 1)
	}
	s.next()
	require.EqualValues(t, 2, s.Cluster.Generation)
	require.True(t, s.member(4).Copied, "it has a former ID like any survivor, and no keys")
	require.False(t, s.member(1).Copied || s.member(2).Copied || s.member(3).Copied)
}

func TestASurvivorRejoinsAsAnOriginal(t *testing.T) {
	s := healthy(3)
	s.Cluster.Spec.Members = 4
	s.add(fleet.Joining).Former = fleet.NewMemberID(0, 4)
	s.see(4, func(v *Seen) { v.Member.Commit, v.Member.Applied = 0, 0 }) // as etcd shows it until it joins
	s.next()
	require.Equal(t, fleet.AddLearner, s.Cluster.Proposal.Kind)
	require.False(t, s.member(4).Copied)
}

func TestACopyStaysOneWhileASurvivorHasYetToRejoin(t *testing.T) {
	s := healthy(2)
	s.Cluster.Spec.Members = 3
	s.member(2).Copied = true
	s.add(fleet.Learner).Former = fleet.NewMemberID(0, 3)
	s.hash(wrong, wrong)
	s.member(3).Role, s.Cluster.Proposal = fleet.Voter, nil
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Member.Membership = s.membership() })
	}
	s.hash(wrong, wrong, right)
	require.False(t, s.member(3).Unsound())
	require.Len(t, s.barred(), 3)
}

func TestCopiesGetNoSideOfTheirOwnWhileASideIsRejoining(t *testing.T) {
	s := healthy(4)
	s.hash(wrong, right)
	s.kill(1)
	s.member(2).Role, s.member(3).Copied, s.member(4).Copied = fleet.Joining, true, true
	p := planner{Observation: s.Observation, next: s.Cluster}
	p.judgeCopies(Comparison{s.member(3).ID: right, s.member(4).ID: right})
	require.Len(t, p.next.Sides(), 2, "they may be like it, and a person would have to choose twice")
}

func TestAPersonCanGoOnWithTheVotersThatAreLeftWhenNoSideRuns(t *testing.T) {
	s := healthy(5)
	s.hash(wrong, right)
	s.kill(1, 2)
	for n := 3; n <= 5; n++ {
		s.member(n).Copied = true
	}
	s.Comparison = &Comparison{s.member(3).ID: right, s.member(4).ID: right, s.member(5).ID: right}
	s.next()
	s.Comparison = nil
	require.Len(t, s.barred(), 5, "copies decide nothing by themselves")
	require.Contains(t, s.Cluster.Sides(), []fleet.VolumeID{vol(3), vol(4), vol(5)})
	s.Cluster.Condemn(vol(1), "it is lost")
	s.Cluster.Condemn(vol(2), "it is lost")
	require.Equal(t, []fleet.VolumeID{vol(1), vol(2)}, s.barred())
}

func TestOriginalsThatWereNotHeardAreNotOutvoted(t *testing.T) {
	t.Run("survivors that have yet to rejoin", func(t *testing.T) {
		s := healthy(3)
		s.Cluster.Spec.Members = 5
		s.add(fleet.Joining).Former = fleet.NewMemberID(0, 4)
		s.add(fleet.Joining).Former = fleet.NewMemberID(0, 5)
		s.hash(wrong, wrong, right)
		require.False(t, s.member(3).Unsound())
		require.Len(t, s.barred(), 3)

		s.member(4).Role, s.member(5).Role, s.Cluster.Proposal = fleet.Voter, fleet.Voter, nil
		for n := 1; n <= 5; n++ {
			s.see(n, func(v *Seen) { v.Member.Membership = s.membership() })
		}
		s.hash(wrong, wrong, right, right, right)
		require.Equal(t, []fleet.VolumeID{vol(1), vol(2)}, s.barred())
	})
	t.Run("a voter that is down", func(t *testing.T) {
		s := healthy(5)
		s.member(3).Copied = true
		s.hash(wrong, wrong, wrong, right)
		require.False(t, s.member(4).Unsound())
	})
	t.Run("unless it could not change the result", func(t *testing.T) {
		s := healthy(5)
		s.hash(right, right, right, wrong)
		require.True(t, s.member(4).Unsound())
	})
}
