package message

import "requorum/internal/core/fleet"

// FillRequest has a joiner get a copy of the database before it is added to the membership.
type FillRequest struct {
	Identity fleet.Identity `json:"identity"`
	// Sources are the members that may send it, the best first. It takes the first whose machine is free.
	Sources []fleet.Peer `json:"sources"`
	// Urgent is set for a cluster's second database. Other copies give way to it, at both ends.
	Urgent bool `json:"urgent,omitempty"`
	// Small is set for a database that is copied in a moment. It waits for no large copy. Release 0.1 is never sent it.
	Small bool `json:"small,omitzero"`
	// AnyOrder lets the source send its pages in its file's order. Release 0.1 can't, so it waits for the fleet's version.
	AnyOrder bool `json:"anyOrder,omitzero"`
}
