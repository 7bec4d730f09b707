// Package place says when the ledger's floor is safe, when a ledger that has started is no old copy (rule 17),
// and when one operator may take the ledger over (rule 19).
//
// A place is a part of the site that fails by itself: usually a zone, or the backup store. A decision takes effect once
// two places have a floor from after it, and a ledger that starts reads all places but one. So the two always meet.
package place

import (
	"maps"
	"slices"

	"requorum/internal/core/fleet"
)

const (
	// toHold is how many places must have a decision.
	toHold = 2
	// fewest is the size of the smallest set. With fewer, the loss of one place would stop every decision.
	fewest = toHold + 1
)

// Name is a place's, as a person reads it.
type Name string

// Store is the backup store's name as a place.
const Store Name = "the backup store"

// Holder keeps a floor of the ledger. One of its fields is set.
type Holder struct {
	Machine  fleet.MachineID  `json:"machine,omitzero"`
	Operator fleet.OperatorID `json:"operator,omitzero"`
	Store    bool             `json:"store,omitzero"`
}

// TheStore is the only holder of its place.
var TheStore = Holder{Store: true}

// Floors has the last reply of each holder that has given one.
type Floors map[Holder]fleet.LedgerFloor

// Set has each place's holders.
type Set map[Name][]Holder

// Equal reports whether both have the same holders in the same places.
func (s Set) Equal(other Set) bool { return maps.EqualFunc(s, other, slices.Equal) }

// Has reports whether the holder is in any place.
func (s Set) Has(holder Holder) bool {
	for _, holders := range s {
		if slices.Contains(holders, holder) {
			return true
		}
	}
	return false
}

// half is how many of a place's holders must have a floor for the place to have it.
func half(holders []Holder) int { return (len(holders) + 1) / 2 }

// wholePlace is what the holders of one place weigh together. Their number divides it.
const wholePlace = 60

// weigh returns the places in which half the holders are among some, and what all of those weigh.
func (s Set) weigh(among func(Holder) bool) (places []Name, weight int) {
	for name, holders := range s {
		n := 0
		for _, holder := range holders {
			if among(holder) {
				n++
			}
		}
		if n >= half(holders) {
			places = append(places, name)
		}
		weight += n * wholePlace / len(holders)
	}
	return places, weight
}

// enough reports whether some holders can hold a decision. Two places must have it, and it takes more than a bare half of
// each. Otherwise one dead machine in each of two small zones could have held one, and would stop every start.
func (s Set) enough(among func(Holder) bool) bool {
	places, weight := s.weigh(among)
	return len(places) >= toHold && weight > wholePlace || s.everywhere(among)
}

// everywhere reports whether some holders are in every place of four or more. That holds a decision too, so that a site
// goes on with most machines of each zone dead. In a smaller set, a dead zone and two dead machines would stop a start.
func (s Set) everywhere(among func(Holder) bool) bool {
	for _, holders := range s {
		if !slices.ContainsFunc(holders, among) {
			return false
		}
	}
	return len(s) > fewest
}

// held returns the last revision that enough holders have.
func (s Set) held(h fleet.LedgerHistory, floors Floors) (revision int64) {
	for _, f := range floors {
		if r := h.Shared(f); r > revision && s.enough(having(h, floors, r)) {
			revision = r
		}
	}
	return revision
}

// having counts no floor of an earlier epoch. One of an epoch in between, which lacks the revision, would outrank it.
func having(h fleet.LedgerHistory, floors Floors, revision int64) func(Holder) bool {
	epoch := h.Epoch()
	return func(holder Holder) bool {
		return floors[holder].Epoch() == epoch && h.Shared(floors[holder]) >= revision
	}
}

// Record is the places as the ledger has them. Until a fleet has three it has none, and nothing waits.
type Record struct {
	Now Set `json:"now"`
	// Was is the set before, until that has held the change. Otherwise a copy from before the change
	// would ask only places that know of nothing after it.
	Was Set `json:"was,omitzero"`
	// Since is the revision at which the record was written.
	Since int64 `json:"-"`
}

// Holders returns those of both sets. One that is in both comes twice.
func (r Record) Holders() (all []Holder) {
	for _, s := range []Set{r.Now, r.Was} {
		for _, name := range slices.Sorted(maps.Keys(s)) {
			all = append(all, s[name]...)
		}
	}
	return all
}

// HasSpare reports whether any one place can be lost with no need of the store.
func (r Record) HasSpare() bool { return len(r.Now) > fewest }

// Held returns the revision through which decisions may take effect. The record must have been read with the history.
func (r Record) Held(h fleet.LedgerHistory, floors Floors) int64 {
	if len(r.Now) == 0 {
		return h.Revision
	}
	if before := r.Was.held(h, floors); r.Was != nil && before < r.Since {
		return before
	}
	return r.Now.held(h, floors)
}

// Unread returns the places that a ledger which has started still waits for: the holders that have not vouched for it could have
// held a decision there. With none it is confirmed. The history must have been read after the floors.
// Both sets count, since a change may have been lost and the old set have gone on.
func (r Record) Unread(h fleet.LedgerHistory, floors Floors) []Name {
	return r.CouldHold(doubtfulOf(h, floors))
}

// doubtfulOf picks the holders that don't vouch for a history. One with no floor has lost it, since each had one when it was named.
func doubtfulOf(h fleet.LedgerHistory, floors Floors) func(Holder) bool {
	return func(holder Holder) bool { return h.Shared(floors[holder]) == 0 || h.Lacks(floors[holder]) != "" }
}

// CouldHold returns the places in which some holders could have held a decision by themselves, if there are any.
func (r Record) CouldHold(doubtful func(Holder) bool) (names []Name) {
	for _, s := range []Set{r.Now, r.Was} {
		if s.enough(doubtful) {
			names = append(names, s.blame(doubtful)...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// blame returns the places that make some holders enough.
func (s Set) blame(among func(Holder) bool) []Name {
	if places, _ := s.weigh(among); len(places) >= toHold {
		return places
	}
	return slices.Collect(maps.Keys(s))
}

// Away returns the places that a decision would wait for, given the floors of the holders that still answer.
func (r Record) Away(h fleet.LedgerHistory, answering Floors) (names []Name) {
	for _, s := range []Set{r.Now, r.Was} {
		if s.enough(having(h, answering, 1)) {
			continue
		}
		left, _ := s.weigh(having(h, answering, 1))
		for name := range s {
			if !slices.Contains(left, name) {
				names = append(names, name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// Needs reports whether a holder is in a set in which those that stay could hold nothing, not even a change of the set.
func (r Record) Needs(holder Holder, stays func(Holder) bool) bool {
	return slices.ContainsFunc([]Set{r.Now, r.Was}, func(s Set) bool { return s.Has(holder) && !s.enough(stays) })
}

// Thin reports whether one more place that falls silent would stop decisions, or one has already.
func (r Record) Thin(h fleet.LedgerHistory, answering Floors) bool {
	left, _ := r.Now.weigh(having(h, answering, 1))
	return len(r.Now) > 0 && len(left) <= toHold
}

// Changed returns the record that is to replace this one on the way to the wanted set, or false if there is none yet.
// One change ends before the next begins, and none begins that either set is too silent to hold.
func (r Record) Changed(wanted Set, h fleet.LedgerHistory, answering Floors) (Record, bool) {
	if r.Was != nil {
		return Record{Now: r.Now}, r.Was.held(h, answering) >= r.Since
	}
	next := Record{Now: wanted, Was: r.Now}
	return next, len(wanted) >= fewest && !wanted.Equal(r.Now) && len(next.Away(h, answering)) == 0
}

// Stored returns the store's reply, given the floors that were read there: one that the history lacks, or else the highest
// if they are all that it has. One that is damaged is zero, and may have been the highest.
func Stored(h fleet.LedgerHistory, found []fleet.LedgerFloor, whole bool) fleet.LedgerFloor {
	lacked := slices.DeleteFunc(slices.Clone(found), func(f fleet.LedgerFloor) bool { return h.Lacks(f) == "" })
	switch {
	case len(lacked) > 0:
		return slices.MaxFunc(lacked, fleet.LedgerFloor.Compare)
	case !whole || len(found) == 0 || slices.Contains(found, fleet.LedgerFloor{}):
		return fleet.LedgerFloor{}
	}
	return slices.MaxFunc(found, fleet.LedgerFloor.Compare)
}

// Refute returns why the floors show the history to be an old copy, and a revision that it has lost. That takes two holders,
// since any one can be wrong, or the store, whose floors have checksums. The history must have been read after them.
func Refute(h fleet.LedgerHistory, floors Floors) (why string, reached int64) {
	var against []fleet.LedgerFloor
	for holder, f := range floors {
		if holder != TheStore && h.Lacks(f) != "" {
			against = append(against, f)
		}
	}
	if len(against) >= 2 {
		slices.SortFunc(against, fleet.LedgerFloor.Compare)
		second := against[len(against)-2]
		return "two machines say that " + h.Lacks(second), second.Revision
	}
	if stored := floors[TheStore]; h.Lacks(stored) != "" {
		return "the backup store says that " + h.Lacks(stored), stored.Revision
	}
	return "", 0
}
