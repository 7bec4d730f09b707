package message

import (
	"requorum/internal/core/fleet"
)

// ReconstructRequest names the cluster and the moment. The snapshot is stored under the name As.
type ReconstructRequest struct {
	ClusterRef
	To fleet.Moment      `json:"to"`
	As fleet.ClusterName `json:"as"`
}

// RestoreRequest makes a new cluster if it has As, and otherwise is an override.
type RestoreRequest struct {
	ReconstructRequest
	Reason           string `json:"reason,omitempty"`
	ConfirmedStopped bool   `json:"confirmedStopped,omitempty"`
}

// ClusterRef tells a cluster from its namesakes.
type ClusterRef struct {
	Cluster fleet.ClusterName `json:"cluster"`
	UID     fleet.ClusterUID  `json:"uid"`
}
