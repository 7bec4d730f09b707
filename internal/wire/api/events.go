package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// ListEvents returns the latest changes to a cluster, or with no name to all and to the fleet, from the oldest.
var ListEvents = rpc.New[fleet.ClusterName, []fleet.Event]("admin/events", pki.Admin, pki.Viewer)
