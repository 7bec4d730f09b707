package plan

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// A machine that has lost its placements keeps the volume, and the scheduler says that it has started the member.
func TestAMemberWhosePlacementIsLostIsReplaced(t *testing.T) {
	s := healthy(3)
	s.see(3, func(v *Seen) { v.Member, v.Agent.Running, v.Agent.Address = nil, false, fleet.Address{} })
	require.Contains(t, s.next(), "start c.3 on m3")
	for range 60 {
		s.after(time.Minute)
	}
	var outcome error
	if m := s.Cluster.Member(vol(3)); m != nil && m.Evict == nil {
		outcome = errors.New("it is only asked to start, again and again")
	}
	known.Bug{Name: "a member whose placement is lost", Symptom: "only asked to start"}.Always(t, outcome)
}
