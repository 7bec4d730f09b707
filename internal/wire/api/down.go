package api

import (
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// TellSilent gives another operator the paths of the racks and zones that the caller finds silent, in order.
var TellSilent = rpc.New[[]string, rpc.None]("peer/silent", pki.Operator)

// FindNeighbours tells an agent where the peers and keepers of the members on its volumes are.
var FindNeighbours = rpc.New[[]fleet.VolumeID, map[fleet.VolumeID]detect.Neighbours]("operator/neighbours", pki.Agent)

// Word of what is down reaches most agents through their rack, by package word. An operator tells the others itself.
// An agent passes it on to its members, and a gateway has it from them.
var (
	TellDown = rpc.New[map[fleet.VolumeID]message.Down, rpc.None]("agent/down", pki.Operator)
	NoteDown = rpc.New[message.Down, rpc.None]("member/down", pki.Agent)
)
