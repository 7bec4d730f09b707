package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"gocloud.dev/gcerrors"

	"requorum/internal/core/fleet"
)

// Chain is a base and the segments that follow it with no gap. A base with no Key is the empty cluster.
type Chain struct {
	Base     fleet.Backup
	Segments []Segment
	// Newest is set by To for the last revision of a chain. That stands for all that the store has, and
	// so for the later changes to users, roles and leases too, which make no revision.
	Newest bool
}

// History is all of a cluster's chains, in the order of their bases.
type History []Chain

// History reads what can be restored of a cluster. began has what Began and Beginnings returned. With ErrSomeUnread it returns the rest.
func (s *Store) History(ctx context.Context, c Cluster, began ...*fleet.Backup) (History, error) {
	return s.historyFrom(ctx, c, began, func(fleet.Backup) bool { return false })
}

// withBases adds those that are set, and returns all in their order.
func withBases(snapshots []fleet.Backup, bases []*fleet.Backup) []fleet.Backup {
	for _, b := range bases {
		if b != nil && !slices.ContainsFunc(snapshots, func(had fleet.Backup) bool { return had.Applied == b.Applied }) {
			snapshots = append(snapshots, *b)
		}
	}
	slices.SortStableFunc(snapshots, func(x, y fleet.Backup) int { return cmp.Or(x.Applied.Compare(y.Applied), cmp.Compare(x.Key, y.Key)) })
	return snapshots
}

// historyFrom begins at the newest snapshot that is early enough, or else reads all.
func (s *Store) historyFrom(ctx context.Context, c Cluster, began []*fleet.Backup, isEarly func(fleet.Backup) bool) (History, error) {
	snapshots, unread := s.List(ctx, c)
	if unread != nil && !errors.Is(unread, ErrSomeUnread) {
		return nil, unread
	}
	snapshots = withBases(snapshots, began)
	slices.Reverse(snapshots)
	var from fleet.Position
	if i := slices.IndexFunc(snapshots, isEarly); i >= 0 {
		snapshots, from = snapshots[:i+1], snapshots[i].Applied
	}
	segments, _, err := s.segments(ctx, c, from)
	slices.Reverse(snapshots)
	return chains(snapshots, segments), cmp.Or(err, unread)
}

// ChainTo reads the shortest chain that reaches a moment. It needs no record but that of the chain's base.
func (s *Store) ChainTo(ctx context.Context, c Cluster, began *fleet.Backup, m fleet.Moment) (Chain, error) {
	recent, unread := s.historyFrom(ctx, c, []*fleet.Backup{began}, func(b fleet.Backup) bool {
		return m.Revision >= b.Revision || m.Revision == 0 && !m.Time.Before(b.At)
	})
	if unread != nil && !errors.Is(unread, ErrSomeUnread) {
		return Chain{}, unread
	} else if chain, err := recent.To(m); err == nil {
		return chain, nil
	}
	// A refusal names all that the store has.
	history, unread := s.History(ctx, c, began)
	if unread != nil && !errors.Is(unread, ErrSomeUnread) {
		return Chain{}, unread
	}
	chain, err := history.To(m)
	if unread != nil && err != nil { // an unread one may be the base
		return Chain{}, unread
	}
	return chain, err
}

func chains(snapshots []fleet.Backup, segments []Segment) (h History) {
	for _, base := range append([]fleet.Backup{{Revision: 1}}, snapshots...) {
		chain := NewChain(base, segments)
		if base.Key == "" && len(chain.Segments) == 0 || chain.neverOpened(snapshots, segments) {
			continue
		} else if base.Key == "" {
			chain.Base.At = chain.Segments[0].At
		}
		h = append(h, chain)
	}
	return h
}

// neverOpened reports whether the base is that of a generation which the cluster went on without. The store is told
// of a beginning before the ledger has accepted it.
func (c Chain) neverOpened(snapshots []fleet.Backup, segments []Segment) bool {
	g := c.Base.Applied.Term.Generation()
	if !IsBeginning(c.Base) {
		return false
	} else if len(c.Segments) > 0 {
		first := c.Segments[0]
		return first.After.Term.Generation() < g && g < first.Last.Term.Generation()
	}
	var shown []fleet.Generation
	for _, b := range snapshots {
		if b.Applied != c.Base.Applied {
			shown = append(shown, b.Applied.Term.Generation())
		}
	}
	for _, segment := range segments {
		shown = append(shown, segment.Last.Term.Generation())
	}
	return !slices.Contains(shown, g) && slices.ContainsFunc(shown, func(other fleet.Generation) bool { return other > g })
}

// IsBeginning reports whether a base is one that no listing of snapshots shows.
func IsBeginning(b fleet.Backup) bool {
	return b.Became.Generation != 0 || strings.HasSuffix(b.Key, wholeSuffix)
}

// Through returns the shortest chain that has an entry, cut after the segment with that.
func (h History) Through(p fleet.Position) (Chain, error) {
	for _, chain := range slices.Backward(h) {
		needed := 1 + slices.IndexFunc(chain.Segments, func(g Segment) bool { return g.Last == p || g.continues(p) })
		if chain.Base.Applied == p {
			return Chain{Base: chain.Base}, nil
		} else if needed > 0 && chain.Base.Applied.Index < p.Index {
			return Chain{Base: chain.Base, Segments: chain.Segments[:needed]}, nil
		}
	}
	return Chain{}, fleet.Refuse(fleet.Empty, "no snapshot and archive lead to entry %s", p)
}

// NewChain picks the segments that follow a base.
func NewChain(base fleet.Backup, segments []Segment) Chain {
	chain := Chain{Base: base}
	for _, g := range segments {
		if g.continues(chain.End()) {
			chain.Segments = append(chain.Segments, g)
		}
	}
	return chain
}

// ChainFrom reads all that follows a snapshot, or the empty cluster.
func (s *Store) ChainFrom(ctx context.Context, c Cluster, base fleet.Backup) (Chain, error) {
	segments, _, err := s.segments(ctx, c, base.Applied)
	return NewChain(base, segments), err
}

// Furthest returns the newest snapshot and all that follows it, or nil if the store has nothing of the cluster.
// Last is zero if it has only what lies past a gap. began is as for History.
func (s *Store) Furthest(ctx context.Context, c Cluster, began *fleet.Backup) (*fleet.Archived, error) {
	newest, err := s.Newest(ctx, c)
	if err != nil {
		return nil, err
	}
	if began != nil && (newest == nil || newest.Applied.Compare(began.Applied) < 0) {
		newest = began
	} else if newest == nil {
		newest = new(fleet.Backup)
	}
	sound, damaged, err := s.segments(ctx, c, newest.Applied)
	chain := s.avoidUnreadable(ctx, c, NewChain(*newest, sound))
	beyond := chain.beyond(append(damaged, sound...))
	if err != nil || chain.End().Index == 0 && beyond == 0 {
		return nil, err
	}
	found := &fleet.Archived{Archive: fleet.Archive{Base: chain.Base, Last: chain.End(), Bytes: chain.Base.Bytes}, Revision: chain.Reaches().Revision, Beyond: beyond}
	for _, g := range chain.Segments {
		found.Bytes += g.Bytes
	}
	return found, nil
}

// beyond returns the highest revision of the segments past the chain's end. It leaves out a later generation
// with more new revisions than entries, since an override has then leapt over some that were never used.
func (c Chain) beyond(segments []Segment) (highest fleet.Revision) {
	end, reached := c.End(), max(1, c.Reaches().Revision)
	for _, g := range segments {
		leapt := g.Last.Term.Generation() != end.Term.Generation() && g.Revision-reached > fleet.Revision(g.Last.Index)-fleet.Revision(end.Index)
		if g.Last.Compare(end) > 0 && !leapt {
			highest = max(highest, g.Revision)
		}
	}
	return highest
}

// End is the last entry that the chain reaches.
func (c Chain) End() fleet.Position {
	if len(c.Segments) == 0 {
		return c.Base.Applied
	}
	return c.Segments[len(c.Segments)-1].Last
}

// Reaches is the last moment that the chain can restore.
func (c Chain) Reaches() fleet.Moment { return c.era().To }

func (c Chain) era() fleet.Era {
	from := fleet.Moment{Revision: c.Base.Revision, Time: c.Base.At}
	s := fleet.Era{From: from, To: from}
	for _, g := range c.Segments {
		s.Untimed = appendAfter(s.Untimed, s.To.Time, g.Untimed)
		s.To = furthest(s.To, fleet.Moment{Revision: g.Revision, Time: g.At})
	}
	return s
}

// appendAfter adds the parts of some spans that come after a time.
func appendAfter(to []fleet.Interval, at time.Time, spans ...fleet.Interval) []fleet.Interval {
	for _, span := range spans {
		if span.From.Before(at) {
			span.From = at
		}
		if span.To.After(span.From) {
			to = append(to, span)
		}
	}
	return to
}

func furthest(a, b fleet.Moment) fleet.Moment {
	a.Revision = max(a.Revision, b.Revision)
	if b.Time.After(a.Time) {
		a.Time = b.Time
	}
	return a
}

// Eras joins the chains that reach each other's bases.
func (h History) Eras() []fleet.Era {
	eras := []fleet.Era{}
	for i, chain := range h {
		if base := chain.Base.Applied; i > 0 && (h[i-1].End() == base || slices.ContainsFunc(h[i-1].Segments, func(g Segment) bool { return g.continues(base) })) {
			last, next := &eras[len(eras)-1], chain.era()
			last.To, last.Untimed = furthest(last.To, next.To), appendAfter(last.Untimed, last.To.Time, next.Untimed...)
		} else {
			eras = append(eras, chain.era())
		}
	}
	return eras
}

// To returns the shortest chain that reaches a moment. It refuses one that falls in a gap.
func (h History) To(m fleet.Moment) (Chain, error) {
	reaches := func(at fleet.Moment) bool { return at.Revision >= m.Revision && !at.Time.Before(m.Time) }
	for _, chain := range slices.Backward(h) {
		s := chain.era()
		// The empty cluster has no time of its own, so the marks of its first segment decide.
		begun := m.Revision >= s.From.Revision || m.Revision == 0 && (!m.Time.Before(s.From.Time) || chain.Base.Key == "")
		if !begun || !reaches(s.To) {
			continue
		}
		chain.Newest = m.Revision == s.To.Revision
		if chain.Newest {
			return chain, nil
		}
		needed := 0
		if m.Revision == 0 || m.Revision > s.From.Revision {
			needed = 1 + slices.IndexFunc(chain.Segments, func(g Segment) bool { return reaches(fleet.Moment{Revision: g.Revision, Time: g.At}) })
		}
		return Chain{Base: chain.Base, Segments: chain.Segments[:needed]}, nil
	}
	var held []string
	for _, s := range h.Eras() {
		held = append(held, fmt.Sprintf("revisions %d to %d, from %s to %s", s.From.Revision, s.To.Revision, s.From.Time.Format(time.RFC3339), s.To.Time.Format(time.RFC3339)))
	}
	if len(held) == 0 {
		held = []string{"nothing yet"}
	}
	return Chain{}, fleet.Refuse(fleet.Empty, "the store can't restore that moment. It has %s", strings.Join(held, "; and "))
}

// StillHas reports whether the store has a chain's base and first segment, which are the first to go when it is
// emptied or pruned. It lists nothing, so it is cheap enough to ask often.
func (s *Store) StillHas(ctx context.Context, c Cluster, chain Chain) (bool, error) {
	keys := []string{chain.Base.Key}
	if len(chain.Segments) > 0 {
		keys = append(keys, chain.Segments[0].key(c))
	}
	for _, key := range slices.DeleteFunc(keys, func(key string) bool { return key == "" }) {
		if _, err := s.attributes(ctx, key); gcerrors.Code(err) == gcerrors.NotFound {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}
