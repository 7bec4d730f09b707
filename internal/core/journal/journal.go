// Package journal says what the backup store's entries about one cluster add up to.
//
// Operators add an entry whenever they tell the store of a cluster: that it has opened a generation, has a new spec,
// is about to begin a history, or is being deleted. No entry is ever replaced by another. A rebuild of the ledger and
// the restore of a lost site both read the entries through Replay, so they can't come to different conclusions.
//
// A reader needs only to list and to read. It lists the entries, reads those that Standing returns, and gives them to
// Replay. One that follows a living cluster lists the whole journal each time, since a slow upload can arrive after
// an entry with a higher number.
package journal

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// Number is an entry's place in its journal. A writer takes the one after the highest that it can list. Two writers
// that do so at once share a number, and both of their entries count, so the store needs no conditional write.
//
// Number zero is for the objects that release 0.1 and earlier ones kept instead of a journal.
type Number uint64

// Kind says what an entry tells.
type Kind string

const (
	// Record has the cluster's record as a generation opened, or as a backup was taken. That of an override is
	// stored before the override opens, and rule 16 rests on it.
	Record Kind = "record"
	// Spec has the record after a change of its spec, or after an override has lapsed.
	Spec Kind = "spec"
	// Began has the record with which a history opens, which names that history's base.
	Began Kind = "began"
	// Deleting has the record once a deletion has been ordered.
	Deleting Kind = "deleting"
	// LastWrites says that a deletion has stored the last writes of a generation, whose members were sealed.
	LastWrites Kind = "last-writes"
	// Deleted has the last record of a cluster that is gone.
	Deleted Kind = "deleted"
	// Kept says that the cluster lives on. It withdraws each of those three that has a lower number.
	Kept Kind = "kept"
)

// Heading is all that a listing shows of an entry.
type Heading struct {
	Number Number
	// Version is that of the entry's record. It orders the entries that share a number.
	Version int64
	Kind    Kind
	// Generation is the one that a Began or a LastWrites is about.
	Generation fleet.Generation
}

// Entry is one object of a journal.
type Entry struct {
	Heading
	// Key names the object, and At is when the store took it.
	Key string
	At  time.Time
	// Copy is nil until the entry is read, and stays so if the entry is damaged. Unread is why it could not be read.
	Copy   *fleet.RecordCopy
	Unread error
}

// HasCopy reports whether there is anything to read. Before there were journals, an order to delete was only a name.
func (h Heading) HasCopy() bool {
	return h.Kind != Kept && h.Kind != LastWrites && (h.Kind != Deleting || h.Number != 0)
}

// IsOfDeletion reports whether a Kept withdraws it.
func (h Heading) IsOfDeletion() bool {
	return h.Kind == Deleting || h.Kind == LastWrites || h.Kind == Deleted
}

func inOrder(entries []Entry) []Entry {
	return slices.SortedFunc(slices.Values(entries), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Version, b.Version), cmp.Compare(a.Key, b.Key))
	})
}

// Next returns the number for a new entry.
func Next(entries []Entry) Number {
	var highest Number
	for _, e := range entries {
		highest = max(highest, e.Number)
	}
	return highest + 1
}

// Standing returns, in order, the entries that still count: the last of each kind and generation,
// less any deletion that has been withdrawn. It looks only at their headings. So a damaged entry still
// supersedes the earlier ones, which would otherwise pass for the last that the store was told.
func Standing(entries []Entry) (standing []Entry) {
	var kept Number
	for _, e := range entries {
		if e.Kind == Kept {
			kept = max(kept, e.Number)
		}
	}
	superseded := map[Heading]bool{}
	for _, e := range slices.Backward(inOrder(entries)) {
		subject := Heading{Kind: e.Kind, Generation: e.Generation}
		withdrawn := e.IsOfDeletion() && e.Number < kept
		if !superseded[subject] && !withdrawn {
			standing = append(standing, e)
		}
		superseded[subject] = true
	}
	slices.Reverse(standing)
	return standing
}

// remembered is how many of the newest entries stay in any case. A busy cluster gets one with each backup, and every
// reader lists them all.
const remembered = 32

// Spent returns the entries that can be removed, in any order, without changing what the journal says.
func Spent(entries []Entry) []Entry {
	standing, old := Standing(entries), inOrder(entries)[:max(0, len(entries)-remembered)]
	return slices.DeleteFunc(old, func(e Entry) bool {
		routine := e.Number != 0 && (e.Kind == Record || e.Kind == Spec)
		return !routine || slices.ContainsFunc(standing, func(s Entry) bool { return s.Key == e.Key })
	})
}
