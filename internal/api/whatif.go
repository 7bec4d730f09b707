package api

import (
	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

// WhatIf foresees the loss of some machines. It changes nothing.
var WhatIf = rpc.New[WhatIfRequest, Forecast]("admin/whatif", pki.Admin, pki.Viewer)

// WhatIfRequest names zones, racks or machines that die together, on top of those silent now.
type WhatIfRequest struct {
	Lose []string `json:"lose"`
	// WithVolumes has their volumes die with them.
	WithVolumes bool `json:"withVolumes,omitempty"`
}

// Forecast puts every cluster that has opened in one of four outcomes.
type Forecast struct {
	Machines   int `json:"machines"`
	Unaffected int `json:"unaffected"`
	// Degraded keep their quorum. Recover lose it and come back by themselves. Blocked lose it and wait.
	Degraded []fleet.ClusterName `json:"degraded"`
	Recover  []fleet.ClusterName `json:"recover"`
	Blocked  []fleet.ClusterName `json:"blocked"`
	// RoomNeeded counts the members that would need another machine, and Room the places for them.
	RoomNeeded int `json:"roomNeeded"`
	Room       int `json:"room"`
}
