package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// TellSilent gives another operator the paths of the racks and zones that the caller finds silent, in order.
var TellSilent = rpc.New[[]string, rpc.None]("peer/silent", pki.Operator)

// Word of what is down goes from an operator to each agent that it concerns, and on to the members. A gateway has it from them.
var (
	TellDown = rpc.New[map[fleet.VolumeID]message.Down, rpc.None]("agent/down", pki.Operator)
	NoteDown = rpc.New[message.Down, rpc.None]("member/down", pki.Agent)
)
