package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAShortlistAsksEveryoneUnlessItKnowsBetter(t *testing.T) {
	voters := []fleet.MemberID{1, 2, 3}
	for name, prepare := range map[string]func(*Shortlist){
		"at first":               func(*Shortlist) {},
		"after it was late":      func(s *Shortlist) { s.Choose(voters[:2], 0); s.Forget() },
		"once a voter has left":  func(s *Shortlist) { s.Choose([]fleet.MemberID{1, 4}, 0) },
		"if no voter settled it": func(s *Shortlist) { s.Choose(nil, 0) },
	} {
		var s Shortlist
		prepare(&s)
		first, rest := s.Split(voters)
		require.Equal(t, voters, first, name)
		require.Empty(t, rest, name)
	}
}

func TestAShortlistIsChosenAgainAfterSomeUses(t *testing.T) {
	var s Shortlist
	voters := []fleet.MemberID{1, 2, 3}
	s.Choose([]fleet.MemberID{3, 1}, time.Millisecond)
	for range shortlistUses {
		first, rest := s.Split(voters)
		require.Equal(t, []fleet.MemberID{1, 3}, first)
		require.Equal(t, []fleet.MemberID{2}, rest)
	}
	first, _ := s.Split(voters)
	require.Equal(t, voters, first)
}

func TestAShortlistThatWasChosenInAStallIsNotWaitedForLong(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{0: leastPatience, 3 * time.Millisecond: 6 * time.Millisecond, time.Second: mostPatience} {
		var s Shortlist
		s.Choose([]fleet.MemberID{1}, took)
		require.Equal(t, want, s.Patience())
	}
}

func TestAPollsWinnersAreItsLeaderAndThoseThatHoldTheirLogs(t *testing.T) {
	for letters, want := range map[string][]fleet.MemberID{"S-S": {1, 3}, "MSMSS": {1, 2, 4, 5}, "STS": {1, 3}} {
		p, _ := pollOf(letters)
		winners, _ := p.Winners()
		require.Equal(t, want, winners, letters)
	}
}
