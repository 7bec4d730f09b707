package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// fillMirror has the cluster's one mirror reach its size limit, and returns it with its successor.
func (s *scene) fillMirror(t *testing.T) (full, next fleet.Mirror) {
	full = s.Cluster.Mirrors[0]
	s.Volumes[full.Of.Volume].Member.Mirrors = []message.MirrorStatus{{ID: full.ID, Aligned: true, Base: full.From, Full: true}}
	s.next()
	s.next()
	require.Equal(t, fleet.Released, s.Cluster.Mirror(full.ID).State)
	require.Len(t, s.Cluster.Mirrors, 2)
	return full, s.Cluster.Mirrors[1]
}

func TestAFullMirrorsKeeperTakesTheNextOnlyIfTheOthersHaveFailed(t *testing.T) {
	for _, failed := range []bool{false, true} {
		s := laidOut(3, 0, 0, 1, 2, 3)
		s.settleMirrors()
		for id := range s.Machines {
			if failed && id != s.Cluster.Mirrors[0].Keeper {
				s.Cluster.Setbacks = s.Cluster.Setbacks.With(id, true, s.Now)
			}
		}
		full, next := s.fillMirror(t)
		require.Equal(t, failed, next.Keeper == full.Keeper)
	}
}

func TestAFullMirrorsSuccessorHoldsLess(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 2, 3)
	s.settleMirrors()
	s.Cluster.Mirrors[0].From = 10
	for i, floor := range []fleet.Position{entry(2000), entry(2000), entry(10)} {
		s.Floors[s.Cluster.Identity(*s.member(i + 1)).FloorKey()] = fleet.Floor{Commit: floor}
	}
	full, next := s.fillMirror(t)
	require.Greater(t, next.From, full.From)
}
