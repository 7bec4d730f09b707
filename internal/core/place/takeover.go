package place

import (
	"maps"
	"slices"

	"requorum/internal/core/fleet"
)

// Rule 19. Nothing is shown of the ledger until two places have it, or else every operator does. A survivor seals
// its own holder and all places but one, so it meets either, and the old ledger can complete neither again.

// Heirs are the operators that may take the ledger over. There are none until every operator keeps rule 19.
type Heirs struct {
	// IDs has each operator's Kept.ID. An operator that was replaced, and wakes, is not among them.
	IDs map[fleet.OperatorID]string `json:"ids"`
	// Store is set once the backup store is written in a way that can be sealed. It is never cleared.
	Store bool `json:"store,omitzero"`
	// Since is the revision at which the record was written.
	Since int64 `json:"-"`
}

// Holders returns the heirs as holders.
func (h Heirs) Holders() (all []Holder) {
	for _, id := range slices.Sorted(maps.Keys(h.IDs)) {
		all = append(all, Holder{Operator: id})
	}
	return all
}

// View is all that holders' replies are judged by, as the ledger had it at one revision.
type View struct {
	History fleet.LedgerHistory
	Places  Record
	Heirs   Heirs
}

func (v View) canSeal(holder Holder) bool { return holder != TheStore || v.Heirs.Store }

// Settled returns the revision through which writes may be shown, since no takeover can lose them. held is how far
// two places are known to have the ledger.
func (v View) Settled(replies Replies, held int64) int64 {
	return max(held, v.WithHeirs(replies, held))
}

// WithHeirs returns the revision that every heir has. New heirs count only once the places know of them, or
// one that they replaced could still take over.
func (v View) WithHeirs(replies Replies, held int64) int64 {
	if held < v.Heirs.Since {
		return 0
	}
	revision := v.History.Revision
	for name, id := range v.Heirs.IDs {
		k := replies[Holder{Operator: name}]
		if k.ID != id || k.Floor.Epoch() != v.History.Epoch() {
			return 0
		}
		revision = min(revision, v.History.Shared(k.Floor))
	}
	return revision
}

// Stands reports whether no takeover had been completed when the calls that gave these replies began.
// A read needs that, by a view that is no older than what it shows.
func (v View) Stands(replies Replies, held int64) bool {
	unsealed := maps.Clone(replies)
	maps.DeleteFunc(unsealed, func(_ Holder, k Kept) bool { return k.Sealed > v.History.Epoch() })
	return len(v.Places.Now) == 0 || v.WithHeirs(unsealed, held) > 0 || v.Places.both(having(v.History, unsealed.Floors(), 1))
}

// both reports whether some holders are enough in each set.
func (r Record) both(among func(Holder) bool) bool {
	return r.Now.enough(among) && (r.Was == nil || r.Was.enough(among))
}

// Claim is what a survivor has heard from the holders.
type Claim struct {
	Self fleet.OperatorID
	// Replies are from the holders that count. Before the seals those are the ones that have not heard from a ledger lately.
	Replies Replies
	// Read returns the view in a holder's note, if that is sound.
	Read func(note []byte) (View, bool)
}

// Confirmed returns the second replies of the holders that granted a seal, and still had it once all had been granted.
// Without them, one could lose its disk in between and be admitted again by the old ledger.
func Confirmed(granted, second Replies) Replies {
	kept := maps.Clone(second)
	maps.DeleteFunc(kept, func(holder Holder, k Kept) bool {
		return k.ID != granted[holder].ID || k.Sealed != granted[holder].Sealed
	})
	return kept
}

// Freshest returns the holder with the latest epoch and then revision, and its view. That is zero if none has a note.
func (c Claim) Freshest() (Holder, View) {
	holders := slices.SortedFunc(maps.Keys(c.Replies), func(a, b Holder) int { return c.Replies[b].Floor.Compare(c.Replies[a].Floor) })
	for _, holder := range holders {
		if v, sound := c.Read(c.Replies[holder].Note); sound && v.History.Floor() == c.Replies[holder].Floor {
			return holder, v
		}
	}
	return Holder{}, View{}
}

// Obstacle is why an operator may not take the ledger over.
type Obstacle struct {
	// NoHeir is set if the ledger does not name this operator's disk, or has no places.
	NoHeir bool
	// Unread are the places that may have held a write which the survivor has not heard of.
	Unread []Name
}

// Judge returns nil if the freshest reply has every write that was ever shown.
func (c Claim) Judge() *Obstacle {
	_, v := c.Freshest()
	doubtful := func(holder Holder) bool {
		k := c.Replies[holder]
		return k.Blank() || k.Floor.Compare(v.History.Floor()) > 0 || !v.canSeal(holder)
	}
	own := Holder{Operator: c.Self}
	if len(v.Places.Now) == 0 || doubtful(own) || c.Replies[own].ID != v.Heirs.IDs[c.Self] {
		return &Obstacle{NoHeir: true}
	}
	if unread := v.Places.CouldHold(doubtful); len(unread) > 0 {
		return &Obstacle{Unread: unread}
	}
	return nil
}
