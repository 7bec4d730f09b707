package api

import (
	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

var (
	// ListKept seals and reads the volumes that a cluster's overrides gave up on. It first moves any
	// whose machine is silent to a live one.
	ListKept = rpc.New[fleet.ClusterName, []KeptVolume]("admin/kept", pki.Admin)
	// Salvage is a stream, read with Open: the writes on a kept volume that its override lost, as
	// JSON lines of etcddir.Write.
	Salvage = rpc.New[fleet.VolumeID, rpc.None]("admin/salvage", pki.Admin)
	// SalvageVolume is the agent's side of Salvage. The volume must be sealed. One with a damaged
	// log gives its usable part.
	SalvageVolume = rpc.New[SalvageRequest, rpc.None]("agent/salvage", pki.Operator)
)

// KeptVolume is a volume that an override gave up on.
type KeptVolume struct {
	Volume  fleet.VolumeID  `json:"volume"`
	Machine fleet.MachineID `json:"machine,omitempty"`
	// Override is the generation that the override began.
	Override fleet.Generation `json:"override"`
	// Last is the last entry that can be read from it; zero if none can.
	Last fleet.Position `json:"last,omitzero"`
	// Problem is why it can't be read, or can only in part.
	Problem *fleet.Refusal `json:"problem,omitempty"`
}

// SalvageRequest names a sealed member's volume, and the history that was kept in place of its own.
type SalvageRequest struct {
	Identity     fleet.Identity `json:"identity"`
	Kept         fleet.Log      `json:"kept"`
	KeptRevision fleet.Revision `json:"keptRevision"`
}
