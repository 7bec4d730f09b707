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
	// Unnamed lets it delete a standby that has taken no save, since no will names it.
	Unnamed bool `json:"unnamed,omitzero"`
	// Heir is the machine whose agent may seal the mirror and read it, since the cluster's will names it (rule 23).
	Heir fleet.MachineID `json:"heir,omitzero"`
	// From is the entry that a mirror with none should begin after.
	From fleet.Index `json:"from,omitempty"`
	// Spare lets it drop the entries up to this one.
	Spare fleet.Index `json:"spare,omitempty"`
	// Unarchived is how many of those, from the last one back, the store may lack. They stay while there is room.
	Unarchived fleet.Index `json:"unarchived,omitzero"`
	// Others are the members whose floors give Spare, and Agents are where to ask for those while there is no ledger.
	Others []fleet.FloorKey `json:"others,omitzero"`
	Agents []string         `json:"agents,omitzero"`
}

// Admits reports whether a keeper may answer for a live mirror, given whether it has that intact. One that
// was in force is never made anew: its seal may have gone with it, and the record may be an old one.
func (s Standing) Admits(intact bool) bool { return intact || !s.InForce }

// ArchivedThrough returns the standing of a mirror whose cluster's archive ends at an entry.
func (s Standing) ArchivedThrough(end fleet.Index) Standing {
	s.Unarchived = s.Spare - min(s.Spare, end)
	return s
}

// ReachingBackTo returns the standing of a standby, which must begin no later than the archive ends (rule 15).
func (s Standing) ReachingBackTo(end fleet.Index) Standing {
	s.From = min(s.From, end)
	return s
}

// Raised returns the standing by later floors of the same members. One that has left since only keeps more.
func (s Standing) Raised(floors fleet.Floors) Standing {
	archived := s.Drops(false)
	s.Spare = max(s.Spare, spare(s.Others, floors))
	return s.ArchivedThrough(archived)
}

// Drops returns the last entry that a keeper drops. One that is short of room does not wait for the archive.
func (s Standing) Drops(short bool) fleet.Index {
	if short {
		return s.Spare
	}
	return s.Spare - s.Unarchived
}

// Judge gives a mirror's standing at a keeper. The record must have been read after the keeper asked.
// Floors may be old, which only keeps more.
func Judge(c fleet.Cluster, floors fleet.Floors, keeper fleet.MachineID, ref Ref) Standing {
	m := c.Mirror(ref.ID)
	switch {
	case c.UID == ref.Of.UID && c.Hold == nil && m == nil && ref.Of.Carried != 0:
		return judgeStandby(c, floors, keeper, ref)
	case c.UID != ref.Of.UID || c.Hold != nil || m == nil || m.Of != ref.Of || m.Keeper != keeper:
		return Standing{} // the record can't explain it, which is no order to delete it (rule 18)
	case m.State == fleet.Discarded:
		return Standing{Unwanted: true}
	case !m.Awaited() || m.Of.Generation() != c.Generation || c.Phase == fleet.Closing || c.Will.At(fleet.WillInEffect):
		return Standing{Heir: heirOf(c.Will, ref.ID)}
	}
	var others []fleet.FloorKey
	for _, other := range c.Members {
		if other.Volume != m.Of.Volume {
			others = append(others, c.Identity(other).FloorKey())
		}
	}
	spare := spare(others, floors)
	from := m.From
	if !isLoneVoter(c, m.Of.Volume) { // whose learners are no reason to begin after the archive's end
		from = max(from, spare)
	}
	if o := c.Origin; (o.Backup != nil || o.Kind() == fleet.NewHistory) && (c.Phase == fleet.Opening || m.From <= o.End().Index) {
		from = min(from, o.End().Index) // nothing is archived yet, so it must reach back to the base in the store, or the old mirrors
	}
	return Standing{Live: true, InForce: m.State == fleet.InForce, From: from, Spare: spare, Others: others, Heir: heirOf(c.Will, ref.ID)}
}

// heirOf returns the heir's machine, if a will that may yet be carried out counts on that mirror's testimony.
func heirOf(w *fleet.Will, id fleet.MirrorID) fleet.MachineID {
	if !w.At(fleet.WillDrafted, fleet.WillMade, fleet.WillInEffect) || !slices.ContainsFunc(w.Mirrors, func(m fleet.WillMirror) bool { return m.ID == id }) {
		return ""
	}
	return w.Voter(w.Heir.Volume).Site.Machine
}

// judgeStandby is for a mirror that may be a will's standby (rule 23). Once the will is made, its keeper must not make it
// anew: an empty one would pass for proof that the heir never opened.
func judgeStandby(c fleet.Cluster, floors fleet.Floors, keeper fleet.MachineID, ref Ref) Standing {
	w := c.Will
	if !w.At(fleet.WillDrafted, fleet.WillMade, fleet.WillInEffect) || !w.HasStandby(ref.ID, keeper) || w.Heir != ref.Of {
		return Standing{Unnamed: true}
	}
	var voters []fleet.FloorKey
	for _, m := range c.Members {
		voters = append(voters, c.Identity(m).FloorKey())
	}
	return Standing{Live: true, InForce: !w.At(fleet.WillDrafted), From: spare(voters, floors)} // so that each old volume is a base for it
}

func isLoneVoter(c fleet.Cluster, v fleet.VolumeID) bool {
	return !slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Role == fleet.Voter && m.Volume != v })
}

// spare is the last entry that every other member's floor has (rule 15). A member with no floor in
// this generation may be an old volume that needs all the rest, and with no other member that holds too.
func spare(members []fleet.FloorKey, floors fleet.Floors) fleet.Index {
	var others []fleet.Index
	for _, m := range members {
		others = append(others, floors[m].Commit.Index)
	}
	if len(others) == 0 {
		return 0
	}
	return slices.Min(others)
}
