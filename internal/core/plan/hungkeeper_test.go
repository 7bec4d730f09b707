package plan

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/lab/known"
)

func TestAMirrorIsReplacedAsSoonAsItsMemberFindsItOverdue(t *testing.T) {
	for _, overdue := range []bool{false, true} {
		s := laidOut(3, 0, 0, 1, 2, 2)
		s.settleMirrors()
		slow, mirrors := s.Cluster.Mirrors[0], len(s.Cluster.Mirrors)
		s.Volumes[slow.Of.Volume].Member.Mirrors = []message.MirrorStatus{{ID: slow.ID, Aligned: true, Stalls: true, Waited: stallGrace / 5, Overdue: overdue}}
		s.next()
		require.Equal(t, overdue, len(s.Cluster.Mirrors) > mirrors, "it has a successor")
	}
}

func TestTheOnlyKeeperThatIsLeftRestsAfterItHasFailed(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 2, 2)
	s.settleMirrors()
	failed := s.Cluster.Mirrors[0]
	s.Volumes[failed.Of.Volume].Member.Mirrors = []message.MirrorStatus{{ID: failed.ID, Aligned: true, Stalls: true, Waited: stallGrace}}
	s.next()
	require.Len(t, s.Cluster.Setbacks, 1)

	for id, m := range s.Machines {
		m.Suspect = id != failed.Keeper
		s.Machines[id] = m
	}
	s.Cluster.Mirrors = nil
	p := planner{Observation: s.Observation, next: s.Cluster}
	p.Zones = zonesOf(p.Machines)
	var err error
	if at, found := p.pickKeeper(*s.Cluster.Member(failed.Of.Volume), nil, nil, true); found {
		require.Equal(t, failed.Keeper, at.Machine)
		err = errors.New("the keeper that has just stalled its member is tried again at once")
	}
	known.Bug{Name: "a-hung-keeper-is-tried-without-rest", Symptom: "tried again at once"}.Always(t, err)
}
