package place

import (
	"maps"

	"requorum/internal/core/fleet"
)

// Kept is what one holder has synced.
type Kept struct {
	// ID is drawn when the holder begins with nothing. It tells this disk from any other that has had the holder's name.
	ID    string            `json:"id"`
	Floor fleet.LedgerFloor `json:"floor,omitzero"`
	// Sealed is the epoch below which it takes nothing more.
	Sealed fleet.Epoch `json:"sealed,omitzero"`
	// Note is the View that came with the floor, in a form that only operators can read or make.
	Note []byte `json:"note,omitzero"`
	// Restarted is drawn when the holder reads all this from its disk, which may be an old copy. It is never stored,
	// and is empty once a ledger has admitted the holder again.
	Restarted string `json:"restarted,omitzero"`
}

// Blank reports whether the holder has never had a floor, or has lost it. It may have lost a seal too.
func (k Kept) Blank() bool { return k.Floor == fleet.LedgerFloor{} }

// Offer is a floor that a replica asks a holder to take. One whose history has no start only asks what it has.
type Offer struct {
	History fleet.LedgerHistory `json:"history"`
	Note    []byte              `json:"note,omitzero"`
	// Admits is the ID of a blank holder, or the Restarted of another. That was seen before a read which showed that the
	// ledger had not been taken over, and the history is from after that read.
	Admits string `json:"admits,omitzero"`
}

// Take returns what the holder has after an offer.
func (k Kept) Take(o Offer) Kept {
	floor := o.History.Floor()
	if len(o.History.Starts) == 0 || floor.Epoch() < k.Sealed || k.Blank() && o.Admits != k.ID || k.Floor.Raise(o.History) != floor {
		return k
	}
	if floor != k.Floor || k.Note == nil {
		k.Floor, k.Sealed, k.Note = floor, floor.Epoch(), o.Note
	}
	if o.Admits == k.Restarted {
		k.Restarted = ""
	}
	return k
}

// Seal returns what the holder has after a survivor has asked it to refuse all earlier epochs. It grants each epoch once, so no two survivors share one.
func (k Kept) Seal(epoch fleet.Epoch) (_ Kept, granted bool) {
	granted, k.Sealed = epoch > k.Sealed, max(k.Sealed, epoch)
	return k, granted
}

// Replies has what each holder said that it keeps.
type Replies map[Holder]Kept

// Floors returns their floors.
func (r Replies) Floors() Floors {
	floors := make(Floors, len(r))
	for holder, k := range r {
		floors[holder] = k.Floor
	}
	return floors
}

func (r Replies) without(holder Holder) Replies {
	others := maps.Clone(r)
	delete(others, holder)
	return others
}
