package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// loneWithLearners is a mirrored lone voter, and learners that keep up and have no mirror yet.
func loneWithLearners(learners int) *scene {
	s := laidOut(1, 0, 1, 2)
	s.settleMirrors()
	s.Cluster.Spec.Members = 1 + learners
	for range learners {
		s.add(fleet.Learner)
	}
	return s
}

// obeyFor lets time pass while every agent takes its notes, and then undoes that for one member.
func (s *scene) obeyFor(d time.Duration, n int, undo func(*Seen)) {
	for end := s.Now.Add(d); s.Now.Before(end); s.Now = s.Now.Add(time.Second) {
		s.obey()
		s.see(n, undo)
	}
}

// unmirrorableLearners are the ways in which member 2 runs, and its agent gives it no mirror.
var unmirrorableLearners = map[string]func(*scene, time.Duration){
	"its agent's disk hangs": func(s *scene, d time.Duration) {
		s.obeyFor(d, 2, func(v *Seen) { v.Member.Mirrors = nil })
	},
	"its agent is dead": func(s *scene, d time.Duration) {
		s.machine(2, func(m *Machine) { m.Silent = true })
		s.see(2, func(v *Seen) { v.Agent = nil })
		s.obeyFor(d, 2, func(*Seen) {})
	},
}

func TestALearnerThatTakesNoMirrorHoldsUpNoOther(t *testing.T) {
	for name, pass := range unmirrorableLearners {
		t.Run(name, func(t *testing.T) {
			s := loneWithLearners(2)
			pass(s, attachGrace)
			require.Nil(t, s.Cluster.Proposal)
			pass(s, 2*attachGrace)
			require.NotNil(t, s.Cluster.Proposal)
			require.Equal(t, fleet.Change{Kind: fleet.Promote, Member: s.member(3).ID}, s.Cluster.Proposal.Change)
			require.Nil(t, s.member(2).Evict)
		})
	}
}

func TestALearnerThatTakesNoMirrorIsReplaced(t *testing.T) {
	for name, pass := range unmirrorableLearners {
		t.Run(name, func(t *testing.T) {
			s := loneWithLearners(1)
			pass(s, stuckGrace)
			require.Nil(t, s.member(2).Evict)
			pass(s, attachGrace)
			require.NotNil(t, s.member(2).Evict)
			require.Equal(t, fleet.Change{Kind: fleet.Remove, Member: s.member(2).ID}, s.Cluster.Proposal.Change)
		})
	}
}

func TestALearnerIsNotReplacedForWantOfAKeeper(t *testing.T) {
	for name, status := range map[string]message.MirrorStatus{"they fail": {Waited: attachGrace}, "one is slow to fill": {Waited: stuckGrace, Sending: 1 << 30}} {
		t.Run(name, func(t *testing.T) {
			s := loneWithLearners(1)
			s.obeyFor(5*stuckGrace, 2, func(v *Seen) {
				for i, told := range v.Member.Mirrors {
					v.Member.Mirrors[i], v.Member.Mirrors[i].ID = status, told.ID
				}
			})
			require.Nil(t, s.Cluster.Proposal)
			require.Nil(t, s.member(2).Evict)
		})
	}
	t.Run("none has room", func(t *testing.T) {
		s := loneWithLearners(1)
		for _, n := range []int{1, 3} {
			s.machine(n, func(m *Machine) { m.CutOff = true })
		}
		s.obeyFor(5*stuckGrace, 2, func(*Seen) {})
		require.Nil(t, s.Cluster.Proposal)
		require.Nil(t, s.member(2).Evict)
	})
}

// awaitingRewrite has two voters, and a joiner on volume 4 that still holds its former member.
func awaitingRewrite(running bool) *scene {
	s := healthy(2)
	s.Cluster.Spec.Members = 3
	s.Cluster.Serial++
	m := s.add(fleet.Joining)
	m.Former = fleet.NewMemberID(1, 3)
	s.see(4, func(v *Seen) { v.Member, v.Agent.Identity.Member, v.Agent.Running = nil, m.Former, running })
	return s
}

func TestAJoinerWhoseRewriteNeverEndsIsReplaced(t *testing.T) {
	for _, running := range []bool{true, false} {
		s := awaitingRewrite(running)
		require.Equal(t, []string{"rewrite c.4 as warm on m4"}, s.after(stuckGrace-time.Second))
		prove := func(proved bool) { s.Volumes[vol(1)].Member.Proved, s.Volumes[vol(2)].Member.Proved = proved, proved }
		prove(false)
		s.next() // a look that proves no quorum does not begin the wait again
		prove(true)
		s.after(time.Second)
		require.Nil(t, s.member(4))
		require.NotNil(t, s.member(5), "it has a successor")
		require.NotContains(t, s.after(time.Hour), "delete c.4 on m4")
		require.True(t, s.Cluster.HasRetired(vol(4)))
	}
}

func TestASlowRewriteIsWaitedFor(t *testing.T) {
	s := awaitingRewrite(true)
	s.Volumes[vol(1)].Member.Bytes = 600 * bootBytesPerSecond
	s.after(10 * time.Minute)
	require.NotNil(t, s.member(4), "a large database gets longer")

	s.see(4, func(v *Seen) { v.Agent.Identity = s.Cluster.Identity(*s.member(4)) })
	s.after(stuckGrace - time.Second)
	require.NotNil(t, s.member(4), "its new process gets a wait of its own")
}
