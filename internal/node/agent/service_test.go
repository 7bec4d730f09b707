package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

func TestAMemberWithALeaderAndALeaseMayServeNobody(t *testing.T) {
	for name, c := range map[string]struct {
		each func(*message.MemberState)
		out  bool
	}{
		"idle":            {func(*message.MemberState) {}, false},
		"busy":            {func(s *message.MemberState) { s.Applied, s.Commit = s.Applied+1, s.Commit+9 }, false},
		"applies nothing": {func(s *message.MemberState) { s.Commit++ }, true},
		"under the alarm": {func(s *message.MemberState) { s.Corrupt = true }, true},
		"barred":          {func(s *message.MemberState) { s.Barred = true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			var s service
			well := message.MemberState{Leader: 1, Leased: true, Membership: fleet.Membership{{ID: 1}}, Commit: 2, Applied: 2}
			began := time.Unix(1e9, 0)
			s.see(1, well, well, began)
			now, state := began, well
			for range 30 {
				old := state
				c.each(&state)
				now = now.Add(time.Second)
				s.see(1, old, state, now)
			}
			from, to := s.latestBreak(true)
			require.Equal(t, c.out, from == api.StampOf(began) && to == 0)
			s.see(1, state, well, now)
			from, to = s.latestBreak(true)
			require.Equal(t, c.out, from == api.StampOf(began) && to == api.StampOf(now))
		})
	}
}
