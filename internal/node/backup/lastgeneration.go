package backup

import (
	"context"
	"slices"

	"requorum/internal/core/fleet"
)

// ArchivedBeyond returns the last generation in a cluster's archive, or zero if its stored record or newest snapshot
// has reached that. Only a generation that has opened is archived, and that comes seconds before either (rule 16).
func (s *Store) ArchivedBeyond(ctx context.Context, h Holding) (last fleet.Generation, _ error) {
	var known fleet.Generation
	if h.Copy != nil {
		known = h.Copy.Record.Opened
	}
	if h.Newest != nil {
		known = max(known, h.Newest.Applied.Term.Generation())
	}
	sound, damaged, err := s.segments(ctx, h.Cluster, fleet.Position{Term: (known + 1).FirstTerm()})
	for _, g := range slices.Concat(sound, damaged) {
		last = max(last, g.Last.Term.Generation())
	}
	return last, err
}
