package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// elect has member n lead a term, with no laggards yet.
func (s *scene) elect(n int, term fleet.Term) {
	for _, seen := range s.Volumes {
		seen.Member.Leader, seen.Member.Term, seen.Member.Laggards = s.member(n).ID, term, nil
	}
}

// heirs plans once, and returns the members that are asked to take over.
func (s *scene) heirs() (ids []fleet.MemberID) {
	s.next()
	for _, step := range s.last.Steps {
		if step.HandOver != nil {
			ids = append(ids, step.HandOver.To)
		}
	}
	return ids
}

// handingOver is a cluster whose leader, in term 1, has just been told to hand over for member 2's sake.
func handingOver(t *testing.T, size int) *scene {
	s := healthy(size)
	s.elect(1, 1)
	s.see(1, func(v *Seen) { v.Member.Laggards = []fleet.MemberID{s.member(2).ID} })
	require.Empty(t, s.next())
	require.Equal(t, s.Now.Add(cutOffGrace), s.last.Due)
	require.Equal(t, []string{"hand-over c.1 on m1"}, s.after(cutOffGrace))
	return s
}

func TestALostHandOverIsTriedOnceMore(t *testing.T) {
	s := handingOver(t, 5)
	s.memory = nil // any operator can do it
	s.elect(1, 3)
	require.Equal(t, []fleet.MemberID{s.member(3).ID}, s.heirs(), "the follower that is cut off is no heir")

	s.elect(1, 5)
	s.see(1, func(v *Seen) { v.Member.Laggards = []fleet.MemberID{s.member(2).ID} })
	require.Empty(t, s.after(cutOffGrace), "a third try would be flapping")
}

func TestAHandOverThatNeededTheFollowersVoteIsNotTriedAgain(t *testing.T) {
	s := handingOver(t, 3)
	s.elect(1, 3)
	require.Empty(t, s.heirs())
}

func TestOnlyALostHandOverIsTriedAgain(t *testing.T) {
	for name, then := range map[string]func(*scene){
		"the link was mended before it began": func(s *scene) { s.elect(1, 1) },
		"another voter won":                   func(s *scene) { s.elect(4, 3) },
		"the leader came back much later":     func(s *scene) { s.elect(1, 3); s.Now = s.Now.Add(retryWithin + time.Second) },
		"the follower is leaving anyway":      func(s *scene) { s.elect(1, 3); s.member(2).Evict = &fleet.Eviction{} },
	} {
		s := handingOver(t, 5)
		then(s)
		require.Empty(t, s.heirs(), name)
	}
}

func TestALeaderThatStuttersGetsNoGrace(t *testing.T) {
	s := healthy(3)
	s.see(1, func(v *Seen) { v.Member.Latency = SlowLeader })
	require.Empty(t, s.heirs())
	s.see(1, func(v *Seen) { v.Member.Stutters = true })
	require.Len(t, s.heirs(), 1)
}
