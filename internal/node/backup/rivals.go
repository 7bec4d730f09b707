package backup

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
)

// This is for a takeover that began no branch, since the fleet's version was 0.1 or its ledger was down.
// A former owner takes back what it stores after a claim, unless it dies first or is of an earlier release. Its segment
// then goes on from the same entry as one of the claimer's, and only their contents tell them from a mere repetition.

// CheckRivals refuses if the store was taken over, and a segment has other entries than one of the chain's that it could
// replace, or the chain's base may be a former owner's.
func (s *Store) CheckRivals(ctx context.Context, c Cluster, chain Chain) error {
	fromSnapshot := c.Holds(chain.Base) && !IsBeginning(chain.Base)
	if fromSnapshot {
		if err := s.checkBase(ctx, c, chain.Base); err != nil {
			return err
		}
	}
	if s.writer == nil || len(chain.Segments) == 0 && !fromSnapshot {
		return nil
	} else if takenOver, err := s.WasTakenOver(ctx); !takenOver {
		return err
	}
	all, _, err := s.segments(ctx, c, chain.Base.Applied)
	if err == nil && fromSnapshot {
		err = s.checkTerm(ctx, c, chain.Base, all)
	}
	if err != nil {
		return err
	}
	for _, pair := range chain.rivals(all) {
		if err := s.checkSame(ctx, c, pair[0], pair[1]); err != nil {
			return err
		}
	}
	return nil
}

// rivals pairs each of the chain's segments with the others that go on from where it does.
func (c Chain) rivals(all []Segment) (pairs [][2]Segment) {
	from := []fleet.Position{c.Base.Applied}
	for _, g := range c.Segments {
		from = append(from, g.Last)
	}
	for _, other := range all {
		i, _ := slices.BinarySearchFunc(from, other.After.Index, func(p fleet.Position, i fleet.Index) int { return cmp.Compare(p.Index, i) })
		for ; i < len(c.Segments) && from[i].Index < other.Last.Index; i++ {
			if other.continues(from[i]) && !slices.Equal(other.sum, c.Segments[i].sum) {
				pairs = append(pairs, [2]Segment{c.Segments[i], other})
			}
		}
	}
	return pairs
}

// checkSame compares the entries that two segments both have.
func (s *Store) checkSame(ctx context.Context, c Cluster, taken, other Segment) error {
	ours, err := s.ReadSegment(ctx, c, taken)
	if err != nil {
		return err
	}
	theirs, err := s.ReadSegment(ctx, c, other)
	if fleet.ReasonOf(err) == fleet.Damaged { // no chain takes it from now on
		return nil
	} else if err != nil {
		return err
	}
	after, last := max(taken.After.Index, other.After.Index), min(taken.Last.Index, other.Last.Index)
	shared := func(g Segment, entries [][]byte) [][]byte {
		n := fleet.Index(len(entries))
		return entries[min(after-g.After.Index, n):min(last-g.After.Index, n)]
	}
	if (etcddir.Excerpt{Entries: shared(taken, ours.Entries)}).Ends(shared(other, theirs.Entries)) {
		return nil
	}
	return fleet.Refuse(fleet.Diverged, "the store has two histories of %s after entry %d, as when its former owner wrote after a claim: %s stored %s, and %s stored %s. Move the former owner's out of the store",
		c.Name, after, writerOf(ours.StoredBy), taken.key(c), writerOf(theirs.StoredBy), other.key(c))
}

func writerOf(mark string) string {
	if mark == "" {
		return "an earlier release"
	}
	return "installation " + strconv.Quote(strings.TrimPrefix(mark, ownerPrefix))
}
