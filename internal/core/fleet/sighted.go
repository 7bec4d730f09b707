package fleet

import "slices"

// Sighted is what volumes and mirrors have shown since a record became unproved. A disk that then goes back, or
// out of reach, does not take it away (rule 16).
type Sighted struct {
	// Sealed are the members that were sealed, on their volumes or through their mirrors.
	Sealed []Identity `json:"sealed,omitempty"`
	// Later is the newest generation that may have opened, though no volume in reach held it.
	Later Generation `json:"later,omitempty"`
	// Committed is an entry that was committed, though no volume in reach held it.
	Committed Position `json:"committed,omitzero"`
}

// NoteSeal adds a member that was seen to be sealed.
func (s *Sighted) NoteSeal(id Identity) {
	if !s.SawSeal(id) {
		s.Sealed = append(slices.Clip(s.Sealed), id)
	}
}

// SawSeal reports whether the member was ever seen to be sealed.
func (s Sighted) SawSeal(id Identity) bool { return slices.Contains(s.Sealed, id) }
