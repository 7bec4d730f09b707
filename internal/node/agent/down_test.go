package agent

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAnElectionThatAWordImpliesWaitsForTheNextBeat(t *testing.T) {
	id := fleet.Identity{UID: "u", Volume: "c-1", Member: fleet.NewMemberID(1, 1)}
	loseLeader := func(s *message.MemberState) { s.Leader = 0 }
	for name, c := range map[string]struct {
		toldAgo time.Duration
		toldAs  fleet.Identity
		change  func(*message.MemberState)
		atOnce  bool
	}{
		"it has lost its leader":      {0, id, loseLeader, false},
		"it has been elected":         {0, id, func(s *message.MemberState) { s.Leader = id.Member }, false},
		"it raises its alarm":         {0, id, func(s *message.MemberState) { s.Leader, s.Alarm = 0, true }, true},
		"it is frozen":                {0, id, func(s *message.MemberState) { s.Frozen = true }, true},
		"the word is old":             {detect.Timeout, id, loseLeader, true},
		"it has been recovered since": {0, fleet.Identity{}, loseLeader, true},
	} {
		t.Run(name, func(t *testing.T) {
			floors, err := loadFloors(filepath.Join(t.TempDir(), "floors.json"), "m")
			require.NoError(t, err)
			seals, err := loadSeals(filepath.Join(t.TempDir(), "seals.json"), "m")
			require.NoError(t, err)
			notes, err := loadNotes(filepath.Join(t.TempDir(), "mirrors.json"), "m")
			require.NoError(t, err)
			a := &agent{floors: floors, seals: seals, notes: notes, reporters: []signal{newSignal()}}
			p := &process{booted: make(chan struct{}), down: message.Down{Members: []fleet.MemberID{2}}, toldDown: time.Now().Add(-c.toldAgo), toldAs: c.toldAs}
			p.identity.Store(&id)
			s := &slot{id: id.Volume, proc: p}
			s.view.manifest.Identity = id
			state := message.MemberState{Booted: true, Leader: 2, Leased: true, Membership: fleet.Membership{{ID: id.Member}, {ID: 2}}}
			p.state, p.heard = state, time.Now()
			before := a.hint(s)
			c.change(&state)
			a.hear(s, p, state)
			require.NotEqual(t, before.Gist(), a.hint(s).Gist())
			require.Equal(t, c.atOnce, len(a.reporters[0]) > 0)
		})
	}
}
