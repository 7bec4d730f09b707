package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// ListLeases says what an override would do to a blocked cluster's tenants' leases. The reply has
	// keys, which a viewer never sees.
	ListLeases = rpc.New[LeasesRequest, fleet.TenantLeases]("admin/leases", pki.Admin)
	// ReadLeases is the agent's side of ListLeases. It changes nothing, and takes no lock.
	ReadLeases = rpc.New[ReadLeasesRequest, fleet.TenantLeases]("agent/leases", pki.Operator)
)

// LeasesRequest names a plan, and the longest TTL that its override would revoke.
type LeasesRequest struct {
	Cluster fleet.ClusterName `json:"cluster"`
	Plan    string            `json:"plan"`
	UpTo    time.Duration     `json:"upTo"`
}

// ReadLeasesRequest names a backup, or else a volume on the agent's machine.
type ReadLeasesRequest struct {
	message.VolumeRef
	Backup *fleet.Backup `json:"backup,omitempty"`
	UpTo   time.Duration `json:"upTo"`
	// After is the last entry that would be kept. Tail takes the volume there, and Lost goes on from it.
	After fleet.Position   `json:"after,omitzero"`
	Tail  []fleet.LeaseLog `json:"tail,omitzero"`
	Lost  []fleet.LeaseLog `json:"lost,omitzero"`
}
