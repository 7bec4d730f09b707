// Package message has what the planner is told by agents, members and people, and what it asks of them.
// The calls that carry these are in wire/api.
package message

import (
	"cmp"
	"strings"
	"time"
	"unicode"

	"requorum/internal/core/fleet"
)

// OverrideRequest accepts the loss that one plan describes.
type OverrideRequest struct {
	Cluster          fleet.ClusterName `json:"cluster"`
	Plan             string            `json:"plan"`
	Reason           string            `json:"reason"`
	ConfirmedStopped bool              `json:"confirmedStopped,omitempty"`
	// AcceptDamage is needed where the plan's source is altered.
	AcceptDamage bool `json:"acceptDamage,omitempty"`
	// RevokeLeases shortens the wait for the tenant's leases to that TTL. If nil, it is the cluster's bound, or as already given.
	RevokeLeases *time.Duration `json:"revokeLeases,omitempty"`
}

// Check refuses a request that is wrong whatever the evidence.
func (r OverrideRequest) Check() error {
	if r.RevokeLeases == nil {
		return CheckReason(r.Reason)
	}
	return cmp.Or(CheckReason(r.Reason), CheckRevokeLeases(*r.RevokeLeases))
}

// KeepRequest names the copy that a disputed cluster goes on from.
type KeepRequest struct {
	Volume fleet.VolumeID `json:"volume"`
	Reason string         `json:"reason"`
	// AcceptDataLoss allows a copy that may lack acknowledged writes.
	AcceptDataLoss bool `json:"acceptDataLoss,omitempty"`
	// RevokeLeases is as in OverrideRequest.
	RevokeLeases *time.Duration `json:"revokeLeases,omitzero"`
}

const maxReasonBytes = 1000

// CheckReason keeps a reason to one line of plain text, since terminals and logs will show it.
func CheckReason(reason string) error {
	switch {
	case strings.TrimSpace(reason) == "":
		return fleet.Refuse(fleet.Invalid, "the reason is empty, and it is kept for whoever asks why later")
	case len(reason) > maxReasonBytes:
		return fleet.Refuse(fleet.Invalid, "the reason has %d bytes, and the limit is %d", len(reason), maxReasonBytes)
	case strings.ContainsFunc(reason, unicode.IsControl):
		return fleet.Refuse(fleet.Invalid, "the reason must be one line, with no control characters")
	}
	return nil
}

// CheckRevokeLeases refuses a limit that an override can't take.
func CheckRevokeLeases(limit time.Duration) error {
	if limit < 0 || limit > fleet.MaxRevokeLeases {
		return fleet.Refuse(fleet.Invalid, "--revoke-leases takes a TTL of 0s to %s, not %s", fleet.MaxRevokeLeases, limit)
	}
	return nil
}
