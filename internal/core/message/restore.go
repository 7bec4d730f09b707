package message

import (
	"time"

	"requorum/internal/core/fleet"
)

// ReconstructRequest names the cluster and the moment. The snapshot is stored under the name As.
type ReconstructRequest struct {
	ClusterRef
	To fleet.Moment      `json:"to"`
	As fleet.ClusterName `json:"as"`
	// Began is a base that no listing of the store shows. The operator sets it.
	Began *fleet.Backup `json:"began,omitzero"`
}

// RestoreRequest makes a new cluster if it has As, and otherwise is an override.
type RestoreRequest struct {
	ReconstructRequest
	Reason           string `json:"reason,omitempty"`
	ConfirmedStopped bool   `json:"confirmedStopped,omitempty"`
	// RevokeLeases is as in OverrideRequest.
	RevokeLeases *time.Duration `json:"revokeLeases,omitzero"`
}

// ClusterRef tells a cluster from its namesakes.
type ClusterRef struct {
	Cluster fleet.ClusterName `json:"cluster"`
	UID     fleet.ClusterUID  `json:"uid"`
}

// Restorable is what the store can restore of a cluster.
type Restorable struct {
	Eras []fleet.Era `json:"eras"`
	// Unread names a backup whose record can't be read, so that the store may have more.
	Unread string `json:"unread,omitempty"`
}
