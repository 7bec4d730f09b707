package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/core/room"
	"requorum/internal/core/strain"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// WhatIf foresees the loss of some machines. It changes nothing.
var WhatIf = rpc.New[WhatIfRequest, Forecast]("admin/whatif", pki.Admin, pki.Viewer)

// WhatIfRequest names zones, racks, machines or operators that die together, on top of those silent now.
type WhatIfRequest struct {
	Lose []string `json:"lose"`
	// WithVolumes has their volumes die with them.
	WithVolumes bool `json:"withVolumes,omitempty"`
}

// TheStore names the backup store among the places to lose.
const TheStore = "store"

// Forecast puts every cluster that has opened in one of five outcomes.
type Forecast struct {
	Machines   int `json:"machines"`
	Unaffected int `json:"unaffected"`
	// Degraded keep their quorum. Recover lose it and come back by themselves. Blocked lose it and wait.
	Degraded []fleet.ClusterName `json:"degraded"`
	Recover  []fleet.ClusterName `json:"recover"`
	Blocked  []fleet.ClusterName `json:"blocked"`
	// Hot are those of Recover that need no volume moved and no boot.
	Hot []fleet.ClusterName `json:"hot,omitempty"`
	// ByWill are those of Hot whose wills cover the loss, so that a survivor recovers them by itself.
	ByWill []fleet.ClusterName `json:"byWill,omitempty"`
	// Stall keep a majority of their voters, and wait for a lost keeper until the ledger releases its mirrors.
	// They are in no other list.
	Stall []fleet.ClusterName `json:"stall,omitempty"`
	// Shut keep their quorum, and stop answering because the ledger is lost: at once for a lost keeper, or after one lease with WardensLost.
	Shut []fleet.ClusterName `json:"shut"`
	// OperatorsLost are those in the places, and those that don't work now. With LedgerLost the rest
	// can neither use the ledger nor take it over, and nothing is recovered.
	OperatorsLost []fleet.OperatorID `json:"operatorsLost,omitempty"`
	LedgerLost    bool               `json:"ledgerLost"`
	// LedgerTakenOver is set if it loses its quorum, and an operator goes on with it alone.
	LedgerTakenOver bool `json:"ledgerTakenOver,omitempty"`
	// LedgerLacks are the places that it would wait for. Nothing is recovered until one is back.
	LedgerLacks []place.Name `json:"ledgerLacks,omitempty"`
	// LedgerFragile is set if it goes on, but would wait for what was lost if the rest of the site restarted too.
	LedgerFragile bool `json:"ledgerFragile,omitempty"`
	// WardensLost is set if too few of the wardens are left to mint leases.
	WardensLost bool `json:"wardensLost"`
	// OperatorsUnplaced were not told their zones, and are taken to survive.
	OperatorsUnplaced []fleet.OperatorID `json:"operatorsUnplaced,omitempty"`
	// Concentration is set if one zone holds most of the operators, whether or not it is lost.
	Concentration *fleet.Concentration `json:"concentration,omitempty"`
	// RoomNeeded counts the members that would need another machine, and Room the places for them.
	RoomNeeded int `json:"roomNeeded"`
	Room       int `json:"room"`
	// BytesNeeded and Bytes are the same in disk and memory. A volume that can move needs no disk.
	BytesNeeded room.Need `json:"bytesNeeded"`
	Bytes       room.Need `json:"bytes"`
	// Load is nil if no machine that is left has reported its load.
	Load *LoadForecast `json:"load,omitzero"`
}

// LoadForecast is how busy the average machine is now, and would be once the repair has ended, in percent. The latter may be over 100.
// Disk is the time in which a disk has syncs or other work to do.
type LoadForecast struct {
	CPUNow  strain.Percent `json:"cpuNow"`
	CPU     strain.Percent `json:"cpu"`
	DiskNow strain.Percent `json:"diskNow"`
	Disk    strain.Percent `json:"disk"`
}
