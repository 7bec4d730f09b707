package mirror

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Ref names a mirror to the ledger.
type Ref struct {
	ID fleet.MirrorID `json:"id"`
	Of fleet.Identity `json:"of"`
}

// Standing is the ledger's word to a keeper on one mirror. The zero value permits nothing.
type Standing struct {
	// Live lets the keeper answer the mirror's member.
	Live bool `json:"live,omitempty"`
	// InForce says that the keeper has had it.
	InForce bool `json:"inForce,omitempty"`
	// Unwanted lets it delete the mirror.
	Unwanted bool `json:"unwanted,omitempty"`
	// From is the entry that a mirror with none should begin after.
	From fleet.Index `json:"from,omitempty"`
	// Spare lets it drop the entries up to this one.
	Spare fleet.Index `json:"spare,omitempty"`
}

// Admits reports whether a keeper may answer for a live mirror, given whether it has that intact. One that
// was in force is never made anew: its seal may have gone with it, and the record may be an old one.
func (s Standing) Admits(intact bool) bool { return intact || !s.InForce }

// Judge gives a mirror's standing at a keeper. The record must have been read after the keeper asked.
// Floors may be old, which only keeps more.
func Judge(c fleet.Cluster, floors fleet.Floors, keeper fleet.MachineID, ref Ref) Standing {
	m := c.Mirror(ref.ID)
	switch {
	case c.UID != ref.Of.UID || c.Unproved != nil || m == nil || m.Of != ref.Of || m.Keeper != keeper:
		return Standing{} // the record can't explain it, which is no order to delete it (rule 18)
	case m.State == fleet.Discarded:
		return Standing{Unwanted: true}
	case !m.Awaited() || m.Of.Generation() != c.Generation || c.Phase == fleet.Closing:
		return Standing{}
	}
	spare := spare(c, floors, m.Of)
	from := max(m.From, spare)
	if o := c.Origin; (o.Backup != nil || o.Kind() == fleet.NewHistory) && (c.Phase == fleet.Opening || m.From <= o.End().Index) {
		from = min(from, o.End().Index) // nothing is archived yet, so it must reach back to the base in the store, or the old mirrors
	}
	return Standing{Live: true, InForce: m.State == fleet.InForce, From: from, Spare: spare}
}

// spare is the last entry that every other member's floor has (rule 15). A member with no floor in
// this generation may be an old volume that needs all the rest, and with no other member that holds too.
func spare(c fleet.Cluster, floors fleet.Floors, of fleet.Identity) fleet.Index {
	var others []fleet.Index
	for _, m := range c.Members {
		if m.Volume != of.Volume {
			others = append(others, floors[c.Identity(m).FloorKey()].Commit.Index)
		}
	}
	if len(others) == 0 {
		return 0
	}
	return slices.Min(others)
}
