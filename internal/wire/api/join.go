package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// How a member comes by its data in a new place.
var (
	// Fill returns when a joiner has a copy of the database. It is refused with Busy if its turn has not come.
	Fill = rpc.New[message.FillRequest, rpc.None]("member/fill", pki.Operator)
	// Feed has an agent give a joiner the entries that it lacks from the archive.
	Feed = rpc.New[fleet.Identity, rpc.None]("agent/feed", pki.Operator)
	// FeedMember takes Archived in Go's gob encoding, and returns the last entry that the joiner has then applied.
	FeedMember = rpc.New[rpc.None, fleet.Position]("member/feed", pki.Agent)
	// Stop has the process with the permit's start count see its clients off and end, so that its volume can move.
	Stop = rpc.New[message.Permit, rpc.None]("agent/stop", pki.Operator)
)

// Archived are committed entries, as the log stores them.
type Archived struct {
	For     fleet.Identity
	After   fleet.Position
	Entries [][]byte
}
