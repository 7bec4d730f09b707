package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// ReadPolicy returns the fleet's policy as an agent was last told it, for a rebuild of the ledger.
var ReadPolicy = rpc.New[rpc.None, fleet.PolicyCopy]("agent/policy", pki.Operator)
