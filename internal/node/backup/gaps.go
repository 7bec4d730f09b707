package backup

import (
	"context"
	"errors"
	"slices"

	"requorum/internal/core/fleet"
)

// Gaps returns the stretches of the log that the archive lacks between two things that it has, the newest first.
// An override's leap from one history to the next looks like one.
func (s *Store) Gaps(ctx context.Context, c Cluster) ([]fleet.ArchiveGap, error) {
	snapshots, err := s.List(ctx, c)
	if err != nil && !errors.Is(err, ErrSomeUnread) {
		return nil, err
	}
	segments, err := s.Segments(ctx, c)
	return gapsIn(snapshots, segments), err
}

func gapsIn(snapshots []fleet.Backup, segments []Segment) (gaps []fleet.ArchiveGap) {
	if len(segments) == 0 {
		return nil
	}
	next := segments[len(segments)-1]
	reachBack := func(to fleet.Position, reached fleet.Moment) {
		if to.Compare(next.After) < 0 {
			gaps = append(gaps, fleet.ArchiveGap{After: to, Last: next.After, Reached: reached, By: next.At})
		}
	}
	for _, g := range slices.Backward(segments) {
		reachBack(g.Last, fleet.Moment{Revision: g.Revision, Time: g.At})
		if g.After.Compare(next.After) < 0 {
			next = g
		}
	}
	if len(snapshots) == 0 {
		reachBack(fleet.Position{}, fleet.Moment{})
	} else { // retention has removed what came before the oldest
		oldest := snapshots[len(snapshots)-1]
		reachBack(oldest.Applied, fleet.Moment{Revision: oldest.Revision, Time: oldest.At})
	}
	return gaps
}

// SegmentsEndingAt returns those whose last entry is at a position.
func (s *Store) SegmentsEndingAt(ctx context.Context, c Cluster, last fleet.Position) ([]Segment, error) {
	later, _, err := s.segments(ctx, c, last)
	return slices.DeleteFunc(later, func(g Segment) bool { return g.Last != last }), err
}
