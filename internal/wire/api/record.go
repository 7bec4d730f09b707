package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// GetRecord returns a cluster's record as the operator's replica last applied it. It asks no
// member, so it is cheap enough to follow a recovery step by step.
var GetRecord = rpc.New[fleet.ClusterName, fleet.Cluster]("admin/record", pki.Admin, pki.Viewer)
