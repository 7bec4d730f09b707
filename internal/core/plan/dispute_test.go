package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

var right, wrong = message.HashReply{Hash: 1}, message.HashReply{Hash: 2}

// disputed has c.1 and c.3 against c.2, and the alarm raised.
func disputed() *scene {
	s := healthy(3)
	s.hash(wrong, right, wrong)
	s.alarm(true)
	return s
}

func (s *scene) alarm(raised bool) {
	for _, seen := range s.Volumes {
		if seen.Member != nil {
			seen.Member.Corrupt = raised
		}
	}
}

// keep is a person's choice.
func (s *scene) keep(t *testing.T, n int) {
	s.see(n, func(v *Seen) { v.Member.Floor.Commit = entry(10) })
	choice, refusal := Keep(Assess(s.Observation, s.memory), message.KeepRequest{Volume: vol(n)})
	require.Nil(t, refusal)
	s.Cluster.Phase, s.Cluster.Override = fleet.Closing, &choice
}

func TestNoMajorityOutvotesACopy(t *testing.T) {
	s := healthy(5)
	s.hash(wrong, right, wrong, wrong, wrong)
	require.Contains(t, s.Cluster.Dispute, string(vol(1)+" and "+vol(3)+" and "+vol(4)+" and "+vol(5)+" against "+vol(2)))
	require.NotEmpty(t, s.last.Steps, "the alarm goes out with the record")
	require.Contains(t, s.next(), "raise-alarm c.1 on m1")
	s.alarm(true)
	require.Empty(t, s.after(time.Hour))
	require.Contains(t, s.last.Conclusion, "answers no client")
	require.True(t, s.Cluster.Settled())

	s.hash(wrong, wrong, wrong, wrong, wrong)
	require.NotEmpty(t, s.Cluster.Dispute, "only a person ends it")
}

func TestEveryWordOfADifferenceShutsTheCluster(t *testing.T) {
	for name, word := range map[string]func(*scene){
		"a member raised the alarm, or the ledger was lost": func(s *scene) { s.alarm(true) },
		"the first release recorded a dispute":              func(s *scene) { s.Cluster.Dispute = "its copies differ" },
		"the first release barred a member":                 func(s *scene) { s.see(2, func(v *Seen) { v.Member.Barred = true }) },
		"a member that it called wrong still runs":          func(s *scene) { s.member(2).Evict = &fleet.Eviction{Unsound: true} },
	} {
		s := healthy(3)
		word(s)
		steps := s.next()
		require.NotEmpty(t, s.Cluster.Dispute, name)
		require.Equal(t, s.Volumes[vol(1)].Member.Corrupt, len(steps) == 0, name)
	}
}

func TestAnAlarmThatWasClearedIsNoDispute(t *testing.T) {
	s := healthy(3)
	s.see(3, func(v *Seen) { v.Member.Corrupt, v.Member.Proved = true, false })
	s.next()
	require.Empty(t, s.Cluster.Dispute)
}

func TestADisputedClusterReplacesDeletesAndForcesNothing(t *testing.T) {
	s := disputed()
	s.Cluster.Retired = []fleet.Retired{{Volume: vol(9)}}
	s.see(9, func(v *Seen) { v.Where = scheduling.Volume{Version: 1, Status: scheduling.Available} })
	s.member(3).Evict = &fleet.Eviction{Why: "its machine is drained"}
	s.kill(2)
	s.see(2, func(v *Seen) { v.Where.Status = scheduling.Unreachable })
	before := s.Cluster.Clone()
	require.Empty(t, s.after(time.Hour))
	s.loseQuorum()
	require.Empty(t, s.after(time.Hour))
	require.Equal(t, before, s.Cluster)
}

func TestAPromotionThatEndsInADisputeCountsTowardTheFence(t *testing.T) {
	s := disputed()
	s.member(3).Role = fleet.Learner
	s.Cluster.Proposal = &fleet.Proposal{Change: fleet.Change{Kind: fleet.Promote, Member: s.member(3).ID}}
	s.next()
	require.Equal(t, fleet.Voter, s.member(3).Role)
	require.Nil(t, s.Cluster.Proposal)

	s.Policy.Clocks = fleet.ClocksMayStop
	s.keep(t, 3)
	s.strand(2)
	s.testify(1, 14, 1)
	s.testify(3, 14, 1)
	s.next()
	require.Equal(t, vol(3), s.Cluster.Origin.Source)
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
}

func TestTheKeptCopyIsTheSourceThoughAnotherIsFresher(t *testing.T) {
	s := disputed()
	s.Cluster.Retired = []fleet.Retired{{Volume: vol(9)}}
	s.keep(t, 2)
	s.testify(1, 14, 1)
	s.testify(2, 12, 1)
	s.testify(3, 14, 1)
	s.after(lease)
	require.Equal(t, vol(2), s.Cluster.Origin.Source)
	require.NotZero(t, s.Cluster.Origin.MinRevision, "clients may have seen the others' revisions")
	require.Len(t, s.Cluster.Retired, 3)
	for _, r := range s.Cluster.Retired {
		require.True(t, r.Keep, r.Volume)
	}
}

func TestNoOtherCopyStandsInForTheKeptOne(t *testing.T) {
	s := disputed()
	s.keep(t, 2)
	s.strand(2)
	s.testify(1, 14, 1)
	s.testify(3, 14, 1)
	s.after(2 * lease)
	s.next()
	require.Zero(t, s.Cluster.Origin.MinRevision)
	require.Nil(t, s.Cluster.Override)
	require.NotEmpty(t, s.Cluster.Dispute)
}

func TestOnlyAnOverrideOpensADisputedClusterWithoutItsAlarm(t *testing.T) {
	for _, overridden := range []bool{false, true} {
		s, step := healthy(3), "raise-alarm c.1 on m1"
		s.Cluster.Phase, s.Cluster.Dispute, s.Cluster.Origin.Source = fleet.Opening, "its copies differ", vol(1)
		if overridden {
			s.Cluster.Origin.MinRevision, step = 1e9, "clear-alarm c.1 on m1"
		}
		s.alarm(overridden)
		require.Contains(t, s.next(), step)
		require.Equal(t, fleet.Opening, s.Cluster.Phase)
		s.alarm(!overridden)
		s.next()
		require.Equal(t, fleet.Open, s.Cluster.Phase)
		require.Equal(t, overridden, s.Cluster.Dispute == "")
	}
}

func TestASurvivorsAlarmCountsWithNoQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		minRevision fleet.Revision
		clearedBy   fleet.Index
		believed    bool
	}{
		"no override has cleared one":      {0, 0, true},
		"it has applied the clearing":      {1e9, 10, true},
		"it has yet to apply the clearing": {1e9, 11, false},
		"the clearing is not on record":    {1e9, 0, false},
	} {
		s := healthy(3)
		s.Cluster.History, s.Cluster.ClearedBy = c.minRevision, c.clearedBy
		s.alarm(true)
		s.strand(2, 3)
		s.next()
		require.Equal(t, c.believed, s.Cluster.Dispute != "", name)
	}
}

func TestEachOverridesClearingOfTheAlarmIsNoted(t *testing.T) {
	s := overridden()
	s.Cluster.ClearedBy = 99
	s.after(2 * lease)
	require.NotZero(t, s.Cluster.History)
	require.Zero(t, s.Cluster.ClearedBy)

	s = healthy(3)
	s.Cluster.History = 1e9
	s.next()
	require.EqualValues(t, 10, s.Cluster.ClearedBy)
}

func TestAJoinerThatCannotRejoinADisputeIsComparedAtRest(t *testing.T) {
	s := disputed()
	s.add(fleet.Joining)
	s.alarm(true)
	s.see(4, func(v *Seen) {
		v.Member, v.Agent.Running, v.RewriteFailed = nil, false, fleet.Refuse(fleet.Diverged, "its commit is below the source's log")
	})
	s.next()
	s.see(4, func(v *Seen) { v.Agent.SealedThrough = 1 })
	require.Equal(t, []string{"compare the retired c.4 on m4"}, s.next())
	why := s.Cluster.Dispute
	s.see(4, func(v *Seen) { v.Likeness = &Likeness{Differs: &fleet.Difference{At: 2, Applied: entry(7)}} })
	require.Empty(t, s.next())
	require.Equal(t, why, s.Cluster.Dispute)
	_, refusal := Keep(Assess(s.Observation, s.memory), message.KeepRequest{Volume: vol(4), AcceptDataLoss: true})
	require.Nil(t, refusal)
}

func TestAChoiceRecordsTheFloorOfAVoterThatHasRestarted(t *testing.T) {
	s := disputed()
	s.next()
	s.see(2, func(v *Seen) { v.Member.Floor = fleet.Floor{} })
	s.Floors[s.Cluster.Identity(*s.member(2)).FloorKey()] = fleet.Floor{Commit: entry(10), Revision: 6}
	choice, refusal := Keep(Assess(s.Observation, s.memory), message.KeepRequest{Volume: vol(2)})
	require.Nil(t, refusal)
	require.Equal(t, entry(10), choice.Block.Guaranteed)
	require.EqualValues(t, 6, choice.Block.GuaranteedRevision)
}

func TestAChoiceInAPauseIsNotToldThatTheCopiesAgree(t *testing.T) {
	s := healthy(3)
	s.alarm(true)
	look := Assess(s.Observation, s.memory)
	look.Summary.State = message.Disputed
	_, refusal := Keep(look, message.KeepRequest{Volume: vol(1)})
	require.ErrorContains(t, refusal, "If it is paused, resume it first")
}

func TestALookNamesADisputeThatIsNotYetOnRecord(t *testing.T) {
	s := healthy(3)
	s.alarm(true)
	require.NotEmpty(t, Assess(s.Observation, nil).NewDispute)
	s.next()
	require.Empty(t, Assess(s.Observation, nil).NewDispute)
}
