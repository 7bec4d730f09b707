package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// RaiseLedgerFloor tells an agent how far the ledger has come, and returns the floor that it then holds (rule 17).
var RaiseLedgerFloor = rpc.New[fleet.LedgerHistory, fleet.LedgerFloor]("agent/ledger-floor", pki.Operator)
