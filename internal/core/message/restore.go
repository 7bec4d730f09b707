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
	// Through, if set, is the last entry to replay, and To's revision is then the least to reach. The operator sets it.
	Through fleet.Position `json:"through,omitzero"`
	// BeginsHere is set if the cluster's first member is to be on this machine, which then need not download the result.
	BeginsHere bool `json:"beginsHere,omitzero"`
}

// RestoreRequest makes a new cluster if it has As, and otherwise is an override.
type RestoreRequest struct {
	ReconstructRequest
	Reason           string `json:"reason,omitempty"`
	ConfirmedStopped bool   `json:"confirmedStopped,omitempty"`
	// Latest asks for all that the cluster is known to have had, in place of To.
	Latest bool `json:"latest,omitzero"`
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
	// End is the last entry that can be restored.
	End fleet.Position `json:"end,omitzero"`
	// Missing says what the store shows past that, and can't restore.
	Missing string `json:"missing,omitempty"`
	// Choices are the stored clusters that an inherited one may stand for, if a person must say which.
	Choices []fleet.ClusterUID `json:"choices,omitempty"`
}
