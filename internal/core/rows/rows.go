// Package rows compares an old copy of a database with a newer one, by their rows' checksums. The two
// need not be at one entry of the log, nor compacted alike, so a copy can be compared however long it was away.
package rows

import (
	"cmp"
	"fmt"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// Place is where a row is among the keys: a revision, and which of its writes.
type Place struct {
	Revision fleet.Revision `json:"revision"`
	Part     uint32         `json:"part"`
}

// Compare orders places as a database does.
func (p Place) Compare(q Place) int {
	return cmp.Or(cmp.Compare(p.Revision, q.Revision), cmp.Compare(p.Part, q.Part))
}

// Row is one write of a key.
type Row struct {
	Place
	Sum uint32
}

// Heading is what a comparison needs of a copy besides its rows.
type Heading struct {
	Applied  fleet.Position `json:"applied"`
	Revision fleet.Revision `json:"revision"`
	// End is the place after its last row.
	End Place `json:"end"`
	// Compacted is the last compaction that it began, and Swept the last whose rows are all gone.
	Compacted fleet.Revision `json:"compacted"`
	Swept     fleet.Revision `json:"swept"`
	// Accounts sums the users and roles. Every change of those changes AccountsVersion.
	Accounts        uint64 `json:"accounts"`
	AccountsVersion uint64 `json:"accountsVersion"`
	// Mark is that of the old copy's last entry, in both. It is zero in a copy that does not know it.
	Mark Mark `json:"mark,omitzero"`
}

// History sums every key row that was written after an entry of the log. A compaction takes nothing
// from it, so two copies that once applied an entry differently go on differing.
type History struct {
	// Since is zero, unless the database was adopted.
	Since fleet.Index `json:"since"`
	Sum   uint64      `json:"sum"`
}

// Mark is what every copy should have in common once it has applied an entry.
type Mark struct {
	Index    fleet.Index    `json:"index"`
	Revision fleet.Revision `json:"revision"`
	// State covers the revision, the compaction, which leases exist, the users and the roles.
	State   uint64  `json:"state"`
	History History `json:"history"`
}

// Differs judges two marks of one entry. Copies that were adopted at different entries have no history in common.
func (m Mark) Differs(other Mark) bool {
	return m.State != other.State || m.History.Since == other.History.Since && m.History != other.History
}

// Copy is a database's rows, in order. Next reports false after the last.
type Copy struct {
	Heading
	Next func() (Row, bool)
}

// Of returns the copy that has those rows.
func Of(h Heading, all []Row) Copy {
	return Copy{h, func() (r Row, ok bool) {
		ok = len(all) > 0
		if ok {
			r, all = all[0], all[1:]
		}
		return r, ok
	}}
}

// Compare returns the first way in which two copies can't both have come from one log, or nil. The newer
// must have applied all that the old one has. Copies on either side of an override are not compared.
func Compare(old, newer Copy) *fleet.Difference {
	if newer.Revision-old.Revision >= evidence.RevisionLeap/2+fleet.Revision(newer.Applied.Index) {
		return nil
	}
	differs := old.differs
	a, inOld := old.Next()
	b, inNewer := newer.Next()
	for {
		inNewer = inNewer && b.Compare(old.End) < 0
		switch order := a.Compare(b.Place); {
		case !inOld && !inNewer:
			if old.AccountsVersion == newer.AccountsVersion && old.Accounts != newer.Accounts {
				return differs(0, "their users or roles differ")
			}
			if at := old.Mark.Index; at != 0 && at == newer.Mark.Index && old.Mark.Differs(newer.Mark) {
				return differs(0, "at its last entry they had other leases or users, or other writes that have been compacted since")
			}
			return nil
		case inOld && (!inNewer || order < 0):
			if mustHave(newer.Heading, a, old.Heading) {
				return differs(a.Revision, "only it has a write of revision %d", a.Revision)
			}
			a, inOld = old.Next()
		case !inOld || order > 0:
			if mustHave(old.Heading, b, newer.Heading) {
				return differs(b.Revision, "it lacks a write of revision %d", b.Revision)
			}
			b, inNewer = newer.Next()
		case a.Sum != b.Sum:
			return differs(a.Revision, "their writes of revision %d differ", a.Revision)
		default:
			a, inOld = old.Next()
			b, inNewer = newer.Next()
		}
	}
}

// mustHave reports whether no compaction explains why a copy lacks another's row: it has not compacted
// that far, or the row has outlived as late a compaction in the other.
func mustHave(h Heading, r Row, other Heading) bool {
	return r.Revision > h.Compacted || other.Swept >= h.Compacted
}

// LeavesCurrent reports whether Compare excuses rows that CompareCurrent can judge: the newer copy has
// compacted further, but not past the old one's end.
func LeavesCurrent(old, newer Heading) bool {
	return old.Swept < newer.Compacted && newer.Compacted <= old.Revision
}

// Inconclusive reports whether the newer copy may have lost a key with nothing left to show that. It has compacted past
// the old one's end, so a lost key looks like a deleted one, and it no longer has its running sum of that time.
func Inconclusive(old, newer Heading) bool {
	summed := old.Mark.Index != 0 && old.Mark.Index == newer.Mark.Index && old.Mark.History.Since == newer.Mark.History.Since
	return old.Revision > 1 && newer.Compacted > old.Revision && !summed
}

// CompareCurrent finds a row that the newer copy lacks, among those that hold the old one's current
// values. No compaction up to the old one's end removes those.
func CompareCurrent(current, newer Copy) *fleet.Difference {
	if !LeavesCurrent(current.Heading, newer.Heading) {
		return nil
	}
	b, inNewer := newer.Next()
	for a, more := current.Next(); more; a, more = current.Next() {
		for inNewer && b.Compare(a.Place) < 0 {
			b, inNewer = newer.Next()
		}
		if !inNewer || b.Place != a.Place {
			return current.differs(a.Revision, "only it has a write of revision %d", a.Revision)
		}
	}
	return nil
}

func (h Heading) differs(at fleet.Revision, format string, args ...any) *fleet.Difference {
	return &fleet.Difference{At: at, Why: fmt.Sprintf(format, args...), Applied: h.Applied, Revision: h.Revision}
}
