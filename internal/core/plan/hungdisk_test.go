package plan

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

func TestALearnerThatTakesNoMirrorHoldsUpNoOther(t *testing.T) {
	s := laidOut(1, 0, 1, 2)
	s.settleMirrors()
	s.Cluster.Spec.Members = 3
	s.add(fleet.Learner)
	s.add(fleet.Learner)
	for end := s.Now.Add(2 * stuckGrace); s.Now.Before(end); s.Now = s.Now.Add(time.Second) {
		s.obey()
		s.Volumes[vol(2)].Member.Mirrors = nil // its agent's disk hangs
	}
	var result error
	if s.Cluster.Proposal == nil {
		result = errors.New("no learner is promoted or removed")
	}
	known.Bug{Name: "a-hung-agent-keeps-a-cluster-on-one-voter", Symptom: "no learner is promoted"}.Always(t, result)
}

func TestAJoinerWhoseRewriteNeverEndsIsReplaced(t *testing.T) {
	s := healthy(2)
	s.Cluster.Spec.Members = 3
	s.Cluster.Serial++
	m := s.add(fleet.Joining)
	m.Former = fleet.NewMemberID(1, 3)
	s.see(4, func(v *Seen) { v.Member, v.Agent.Identity.Member = nil, m.Former })
	require.Equal(t, []string{"rewrite c.4 as warm on m4"}, s.next())
	s.after(2 * stuckGrace)
	var result error
	if s.member(5) == nil {
		result = errors.New("it has no successor")
	}
	known.Bug{Name: "a-joiner-on-a-hung-disk-is-never-replaced", Symptom: "no successor"}.Always(t, result)
}
