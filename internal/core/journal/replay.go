package journal

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// Account is what a journal says of its cluster.
type Account struct {
	// Decided is the record that a rebuild of the ledger goes by. It is the last one of a cluster that is gone, and
	// otherwise the last of the kind Record. It is nil if there is none, or if that is damaged.
	Decided *fleet.RecordCopy
	// Ordered is set if a deletion has been ordered, and Gone if one has ended.
	Ordered, Gone bool
	// LastWritesOf is the generation whose last writes that deletion has stored, or zero.
	LastWritesOf fleet.Generation
	// Undecided is set if an entry could not be read, and Decided or Ordered may be wrong for want of it.
	Undecided error

	// Records has each standing record that is sound and not void, the oldest first.
	Records []fleet.RecordCopy
	// Deleted is when the store heard of the cluster's deletion, or zero.
	Deleted time.Time
	// KnowsSpec is false if the spec may have changed since the last record, as under release ddde32ba.
	KnowsSpec bool
	// KnowsFirstOpening is set if the cluster's very first opening is a Began.
	KnowsFirstOpening bool
}

// Replay takes a journal's entries in any order. The standing ones must have been read, or have Unread set.
func Replay(entries []Entry) (a Account) {
	last := map[Kind]Entry{}
	for _, e := range Standing(entries) {
		last[e.Kind] = e
		a.add(e)
	}
	a.Records = withoutLapsed(a.Records)
	slices.SortStableFunc(a.Records, func(x, y fleet.RecordCopy) int {
		return cmp.Or(cmp.Compare(x.Version, y.Version), cmp.Compare(x.Record.Opened, y.Record.Opened))
	})
	a.Decided, a.Undecided = decided(last)
	return a
}

func isDeleting(c *fleet.RecordCopy) bool { return c != nil && c.Record.Deleting }

func (a *Account) add(e Entry) {
	// The earliest releases left only a spec to show an order.
	a.Ordered = a.Ordered || e.Kind == Deleting || e.Kind == Spec && isDeleting(e.Copy)
	a.Gone = a.Gone || e.Kind == Deleted
	if e.Kind == Deleted || a.Deleted.IsZero() && isDeleting(e.Copy) {
		a.Deleted = e.At
	}
	if e.Kind == LastWrites {
		a.LastWritesOf = e.Generation
	}
	if e.Copy == nil {
		return
	}
	a.Records = append(a.Records, *e.Copy)
	a.KnowsSpec = a.KnowsSpec || e.Kind == Spec || e.Kind == Deleting
	a.KnowsFirstOpening = a.KnowsFirstOpening || e.Kind == Began && len(e.Copy.Record.Openings) <= 1
}

// decided takes the standing entry of each kind. If a deletion's can't be read, a record that says the same will do.
func decided(last map[Kind]Entry) (*fleet.RecordCopy, error) {
	gone, record := last[Deleted], last[Record]
	switch {
	case gone.Copy != nil:
		return gone.Copy, nil
	case isDeleting(record.Copy):
		return record.Copy, nil
	case gone.Unread != nil || record.Unread != nil:
		return nil, cmp.Or(gone.Unread, record.Unread)
	}
	announces := record.Copy != nil && record.Copy.Record.Origin.Kind() == fleet.NewHistory
	for _, told := range []Entry{last[Deleting], last[Spec]} {
		if announces && told.Copy != nil && voids(*told.Copy, *record.Copy) {
			return told.Copy, nil
		}
	}
	if _, ordered := last[Deleting]; ordered && !announces { // those two could say no more
		return record.Copy, nil
	}
	return record.Copy, cmp.Or(last[Deleting].Unread, last[Spec].Unread)
}
