package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestALearnerOnAVotersMachineIsReplacedAndNotPromoted(t *testing.T) {
	for _, beside := range []bool{false, true} {
		s := healthy(2)
		s.Cluster.Spec.Members = 3
		learner := s.add(fleet.Learner)
		if beside {
			learner.Machine = machineID(2)
			s.see(3, func(v *Seen) { v.Where.Machine = machineID(2) })
		}
		s.next()
		promoted := s.Cluster.Proposal != nil && s.Cluster.Proposal.Kind == fleet.Promote
		require.Equal(t, []bool{!beside, beside}, []bool{promoted, s.member(3).Evict != nil})
	}
}

func TestAVoterThatWasMovedBesideAnotherMovesOnAndIsNotStarted(t *testing.T) {
	for on, starts := range map[int]bool{4: true, 2: false} {
		s := healthy(3)
		s.kill(3)
		s.arrive(3, on)
		s.see(3, func(v *Seen) { v.Where.Address, v.Agent.Address = address(9), address(9) })
		s.next()
		permitted, detached := false, false
		for _, step := range s.last.Steps {
			permitted, detached = permitted || step.Run != nil, detached || step.Schedule == scheduling.Detach
		}
		require.Equal(t, []bool{starts, !starts}, []bool{permitted, detached})
	}
}

func TestNoLearnerIsPromotedBesideAVoterThatThisOperatorStillMeansToMove(t *testing.T) {
	s := healthy(2)
	s.Cluster.Spec.Members = 3
	s.add(fleet.Learner).Machine = machineID(2)
	s.see(3, func(v *Seen) { v.Where.Machine = machineID(2) })
	s.see(2, func(v *Seen) { v.Moving = &scheduling.Call{Verb: scheduling.Attach, Machine: machineID(4)} })
	s.next()
	require.NotNil(t, s.member(3).Evict)
}
