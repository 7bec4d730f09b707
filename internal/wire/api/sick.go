package api

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// NoteSick tells a member for how long its place is to be taken for sick. Its clients then go to other members, if any is ready.
var NoteSick = rpc.New[time.Duration, rpc.None]("member/note-sick", pki.Agent)

// Warn tells a member that its machine is far slower than usual. The member then compares itself with the other voters.
var Warn = rpc.New[strain.Warning, rpc.None]("member/warn", pki.Agent)

// SlowMachine is one that is far slower than the others, or lately was.
type SlowMachine struct {
	Machine fleet.MachineID `json:"machine"`
	Cause   string          `json:"cause"`
}

// UnwellPlace is a zone or rack that is being left, or has yet to be well for long enough.
type UnwellPlace struct {
	Place  string        `json:"place"`
	Health detect.Health `json:"health"`
	Cause  string        `json:"cause"`
}
