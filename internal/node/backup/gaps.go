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

// Tails returns the ways to take a history's archive on to a committed entry, the best first: from its last segment,
// and from a later snapshot. There are none if it reaches that far, or if retention has removed that history.
// began is as for History.
func (s *Store) Tails(ctx context.Context, c Cluster, last fleet.Position, reaches fleet.Moment, began ...*fleet.Backup) ([]fleet.ArchiveGap, error) {
	snapshots, err := s.List(ctx, c)
	if err != nil && !errors.Is(err, ErrSomeUnread) {
		return nil, err
	}
	segments, err := s.Segments(ctx, c)
	if err != nil {
		return nil, err
	}
	snapshots = withBases(snapshots, began)
	slices.Reverse(snapshots)
	tails := tailsIn(snapshots, segments, last, reaches)
	if len(tails) > 0 && !s.NeverDoubted(ctx, c) {
		return nil, fleet.Refuse(fleet.Diverged, "the store may have another history of %s", c.Name)
	}
	return tails, nil
}

func tailsIn(snapshots []fleet.Backup, segments []Segment, last fleet.Position, reaches fleet.Moment) (tails []fleet.ArchiveGap) {
	from := func(end fleet.Position, reached fleet.Moment) {
		if end.Compare(last) < 0 && end.Index < last.Index {
			tails = append(tails, fleet.ArchiveGap{After: end, Last: last, Reached: reached, By: reaches.Time, Reaches: max(1, reaches.Revision)})
		}
	}
	notLater := func(p fleet.Position) bool { return p.Term.Generation() <= last.Term.Generation() }
	var end Segment
	for _, g := range segments {
		if notLater(g.Last) && g.Last.Compare(end.Last) > 0 {
			end = g
		}
	}
	if end.Last.Index != 0 || len(snapshots)+len(segments) == 0 {
		from(end.Last, fleet.Moment{Revision: end.Revision, Time: end.At})
	}
	if i := slices.IndexFunc(snapshots, func(b fleet.Backup) bool { return notLater(b.Applied) && b.Applied.Compare(end.Last) > 0 }); i >= 0 {
		from(snapshots[i].Applied, fleet.Moment{Revision: snapshots[i].Revision, Time: snapshots[i].At})
	}
	return tails
}
