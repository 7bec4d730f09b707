package orchestrator

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Routes is what a scheduler answers for a gateway. It waits a while for a change to that gateway's clusters.
var Routes = rpc.New[RoutesRequest, RoutesReply]("scheduler/routes", pki.Platform)

// RoutesRequest asks for a gateway's routes that changed after a version.
type RoutesRequest struct {
	Gateway int    `json:"gateway"`
	After   uint64 `json:"after"`
}

// RoutesReply has the routes that changed up to Version.
type RoutesReply struct {
	Version uint64  `json:"version"`
	Routes  []Route `json:"routes"`
}

// Route is a cluster's stable address and where its members are placed. It says nothing of health.
type Route struct {
	Cluster fleet.ClusterName `json:"cluster"`
	Listen  string            `json:"listen"`
	Members []fleet.Address   `json:"members"`
	// Zones has each member's, in the same order.
	Zones []fleet.Zone `json:"zones,omitempty"`
}
