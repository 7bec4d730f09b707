package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// A copy that is sound and wrong gives a snapshot that is sound and wrong. So a snapshot's record says which copies
// were like it, and a dispute leaves an object that withdraws those which the kept copy did not vouch for.
// That is a rule and not a mark on each, since an upload may outlast the dispute.

// record is what the store says of a snapshot. One of release 2d3517c has no vouchers, so any dispute withdraws it.
type record struct {
	fleet.Backup
	Vouchers fleet.Vouchers `json:"vouchers,omitzero"`
	// History is the number that the last override wrote into the database.
	History fleet.Revision `json:"history,omitzero"`
	// Bridge is set for a database whose generation had yet to open.
	Bridge bool `json:"bridge,omitzero"`
	// StoredBy is the writer's mark.
	StoredBy string `json:"storedBy,omitzero"`
	// LastTimed is zero if the writer's log showed none.
	LastTimed TimedEntry `json:"lastTimed,omitzero"`
}

// doubt is a dispute in the generations (after, through]. Its key says all of it, so that a listing needs no read.
type doubt struct {
	after, through fleet.Generation
	// kept is the copy that the cluster went on from, and end where that ended. Both are zero until one is chosen.
	kept fleet.VolumeID
	end  fleet.Position
}

const doubtName, doubtSuffix = "dispute-%d-%d-%x-%x-%s", ".txt"

func (d doubt) key(c Cluster) string {
	return c.prefix() + fmt.Sprintf(doubtName, d.after, d.through, uint64(d.end.Term), uint64(d.end.Index), string(d.kept)+doubtSuffix)
}

func parseDoubt(c Cluster, key string) (d doubt, _ bool) {
	var rest string
	_, err := fmt.Sscanf(strings.TrimPrefix(key, c.prefix()), doubtName, &d.after, &d.through, &d.end.Term, &d.end.Index, &rest)
	d.kept = fleet.VolumeID(strings.TrimSuffix(rest, doubtSuffix))
	return d, err == nil && d.key(c) == key
}

// doubts leaves out those that a later choice has settled.
func (l listing) doubts(c Cluster) (all []doubt) {
	for key := range l {
		if d, ok := parseDoubt(c, key); ok {
			all = append(all, d)
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(open doubt) bool {
		return open.kept == "" && slices.ContainsFunc(all, func(d doubt) bool { return d.kept != "" && d.after == open.after })
	})
}

// withdrawnBy reports whether the snapshot may be of a copy that lost the dispute. A kept copy that had no part in
// one which all voters vouched for was made from those later, unless it had been replaced by then.
func (r record) withdrawnBy(d doubt) bool {
	if g := r.Applied.Term.Generation(); g <= d.after || g > d.through || slices.Contains(r.Vouchers.Volumes, d.kept) {
		return false
	}
	return !r.Vouchers.All || d.kept != "" && r.Applied.Compare(d.end) > 0
}

// NoteDispute withdraws the snapshots that not all of a cluster's voters vouched for, if it is disputed.
func (s *Store) NoteDispute(ctx context.Context, c fleet.Cluster) error {
	if c.Dispute == "" {
		return nil
	}
	return s.putDoubt(ctx, c, doubt{})
}

// NoteChoice takes a disputed cluster whose override is about to open. It withdraws the snapshots that the kept
// copy did not vouch for. An override from a snapshot keeps no copy, and settles nothing.
func (s *Store) NoteChoice(ctx context.Context, c fleet.Cluster) error {
	loss, found := c.Losses.Ending(c.Opened)
	if !found || c.Origin.Backup != nil {
		return nil
	}
	return s.putDoubt(ctx, c, doubt{kept: cmp.Or(loss.Chosen, c.Origin.Source), end: loss.Kept.Last})
}

// putDoubt covers the history since the last override.
func (s *Store) putDoubt(ctx context.Context, c fleet.Cluster, d doubt) error {
	d.through = c.Opened
	for _, l := range c.Losses {
		if l.Opened < c.Opened {
			d.after = l.Opened
		}
	}
	text := c.Dispute + "\nWhile this file exists, the snapshots that may be of a wrong copy are not offered.\n"
	return s.writeIfMarked(ctx, d.key(Cluster{c.Spec.Name, c.UID}), []byte(text))
}
