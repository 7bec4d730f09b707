package ledger

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
)

// joinWithin is how long a rebuild waits for an operator that answers, and may be unable to join.
const joinWithin = 30 * time.Second

// awaitJoined returns once a rebuilt ledger can outlive this operator, as far as those that answer allow. It returns the others.
// heard are those that answered as the rebuild began.
func (s *Store) awaitJoined(ctx context.Context, generation fleet.Generation, heard map[fleet.OperatorID]answer) (unjoined []fleet.OperatorID) {
	ctx, cancel := context.WithTimeout(ctx, s.joinWithin)
	defer cancel()
	r := s.replica
	for {
		layout, answers := s.Layout(), r.answers.all()
		unjoined = slices.DeleteFunc(r.peers.names(), func(name fleet.OperatorID) bool {
			return name == r.self || layout.hasJoined(name, answers[name], generation)
		})
		maps.Copy(heard, answers)
		awaited := slices.ContainsFunc(unjoined, func(name fleet.OperatorID) bool { return !heard[name].at.IsZero() })
		if !awaited || !pause(ctx, stepEvery) {
			break
		}
	}
	if err := s.held.await(ctx, s.Layout().Heirs.Since); err != nil {
		slog.Warn("the ledger was rebuilt, and only this operator may be able to run it", "error", err)
	}
	return unjoined
}

// hasJoined reports whether an operator votes in a generation, and may take it over if any may.
func (l Layout) hasJoined(name fleet.OperatorID, a answer, generation fleet.Generation) bool {
	heir := l.Heirs.IDs[name] != "" && l.Heirs.IDs[name] != place.NoDisk
	current := a.Confirmed && a.Member.Generation() >= generation && fleet.Generation(l.History.Epoch()) >= generation
	return current && slices.Contains(l.Voters, name) && (heir || len(l.Places.Now) == 0)
}
