package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// RaiseLeaseBound returns once the ledger and the backup store both have a bound that high for the member's
	// cluster. An agent calls it for a member whose state has a WantedBound.
	RaiseLeaseBound = rpc.New[LeaseBound, rpc.None]("operator/raise-lease-bound", pki.Agent)
	// PushLeaseBound then tells the member.
	PushLeaseBound = rpc.New[LeaseBound, rpc.None]("member/lease-bound", pki.Agent)
)

// LeaseBound is the longest TTL that a member may grant to its tenant.
type LeaseBound struct {
	Identity fleet.Identity `json:"identity"`
	Longest  time.Duration  `json:"longest"`
}
