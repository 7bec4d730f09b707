package place

import (
	"cmp"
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
	// Store is set while the backup store is written in a way that can be sealed.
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

// NoDisk is an heir's ID while none of its disks counts.
const NoDisk = "none"

// Next returns the ID to give an heir that answers with a disk. held is how far two places have the ledger. They must first hear
// that its last disk no longer counts. Otherwise both could speak for its place, one to the ledger and one to a survivor.
func (h Heirs) Next(name fleet.OperatorID, disk string, held int64) string {
	if was := h.IDs[name]; was == "" || was == disk || was == NoDisk && held >= h.Since {
		return disk
	}
	return NoDisk
}

// WithoutStore returns the next record on the way to one with some IDs, and a store that can no longer be sealed. Nobody
// is an heir until the other places have heard that. Otherwise a survivor could count on a seal that the ledger would not see.
func (h Heirs) WithoutStore(ids map[fleet.OperatorID]string, held int64) Heirs {
	switch {
	case !h.Store || len(h.IDs) == 0 && h.Since <= held:
		return Heirs{IDs: ids}
	case len(h.IDs) > 0 && !maps.Equal(ids, h.IDs):
		return Heirs{IDs: ids, Store: true}
	}
	return Heirs{Store: true}
}

// View is all that holders' replies are judged by, as the ledger had it at one revision.
type View struct {
	History fleet.LedgerHistory
	Places  Record
	Heirs   Heirs
	Anchor  Anchor
}

// withoutStrangers leaves out each operator whose disk is not the one that the ledger names.
func (v View) withoutStrangers(replies Replies) Replies {
	for name, id := range v.Heirs.IDs {
		if k, heard := replies[Holder{Operator: name}]; heard && k.ID != id {
			replies = replies.without(Holder{Operator: name})
		}
	}
	return replies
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
	return v.least(replies, func(r Replies) int64 { return v.withHeirs(r, held) })
}

func (v View) withHeirs(replies Replies, held int64) int64 {
	if held < v.Heirs.Since {
		return 0
	}
	revision := v.History.Revision
	for name := range v.Heirs.IDs {
		k, heard := replies[Holder{Operator: name}]
		if !heard || k.Floor.Epoch() != v.History.Epoch() {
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
	unsealed = v.excused(unsealed, InTakeovers)
	return len(v.Places.Now) == 0 || !slices.ContainsFunc(v.doubts(unsealed), func(r Replies) bool {
		return v.withHeirs(r, held) == 0 && !v.Places.both(having(v.History, r.Floors(), 1))
	})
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
	for holder, k := range kept { // one that has been admitted since may still have granted the epoch twice
		k.Restarted = cmp.Or(k.Restarted, granted[holder].Restarted)
		kept[holder] = k
	}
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
		return k.Blank() || k.Floor.Compare(v.History.Floor()) > 0
	}
	own := Holder{Operator: c.Self}
	if len(v.Places.Now) == 0 || doubtful(own) || c.Replies[own].ID != v.Heirs.IDs[c.Self] {
		return &Obstacle{NoHeir: true}
	}
	counted := maps.Clone(c.Replies)
	maps.DeleteFunc(counted, func(holder Holder, _ Kept) bool { return doubtful(holder) })
	if unread := v.unsealed(counted); len(unread) > 0 {
		return &Obstacle{Unread: unread}
	}
	return nil
}

// unsealed returns the places that a survivor lacks, given the replies that count.
func (v View) unsealed(counted Replies) []Name {
	names := v.lacking(v.excused(counted, InWrites), func(r Replies) []Name {
		return v.Places.CouldHold(func(holder Holder) bool { return r[holder].Blank() || !v.canSeal(holder) })
	})
	if len(names) == 0 && v.KeepsTo(InTakeovers) && counted[TheStore].Blank() {
		return []Name{Store}
	}
	return names
}
