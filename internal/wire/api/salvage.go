package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// ListKept seals and reads the volumes that a cluster's overrides gave up on. It first moves any
	// whose machine is silent to a live one.
	ListKept = rpc.New[fleet.ClusterName, []KeptVolume]("admin/kept", pki.Admin)
	// Salvage is a stream, read with Open: the writes on a kept volume that its override lost, as
	// JSON lines of etcddir.Write.
	Salvage = rpc.New[fleet.VolumeID, rpc.None]("admin/salvage", pki.Admin)
	// SalvageMirror is Salvage for a kept mirror.
	SalvageMirror = rpc.New[SalvageMirrorRequest, rpc.None]("admin/salvage-mirror", pki.Admin)
	// SalvageVolume is the agent's side of Salvage. The volume must be sealed. One with a damaged
	// log gives its usable part.
	SalvageVolume = rpc.New[SalvageRequest, rpc.None]("agent/salvage", pki.Operator)
	// SalvageRemnants is Salvage for the entries past the damage in a log.
	SalvageRemnants = rpc.New[RemnantsRequest, rpc.None]("admin/salvage-remnants", pki.Admin)
	// StoreGivenUp makes the last revision that a cluster's last override gave up restorable.
	StoreGivenUp = rpc.New[message.ClusterRef, rpc.None]("admin/store-given-up", pki.Admin)
	// StoreSealed is the agent's side of that: a backup of a sealed volume, with its whole log applied.
	StoreSealed = rpc.New[StoreSealedRequest, rpc.None]("agent/store-sealed", pki.Operator)
)

// StoreSealedRequest names a sealed member's volume. Nothing is stored unless it goes past the revision Stored.
type StoreSealedRequest struct {
	Identity fleet.Identity `json:"identity"`
	Stored   fleet.Revision `json:"stored"`
	// At is when the volume's history ended.
	At time.Time `json:"at"`
}

// KeptVolume is a volume that an override gave up on, or a mirror of one.
type KeptVolume struct {
	Volume  fleet.VolumeID  `json:"volume"`
	Mirror  fleet.MirrorID  `json:"mirror,omitempty"`
	Machine fleet.MachineID `json:"machine,omitempty"`
	// Uploaded is its key in the backup store, if a drain has moved it there.
	Uploaded string `json:"uploaded,omitempty"`
	// Override is the generation that the override began; zero if the record of it is lost, or for a
	// mirror of a cluster that is blocked with no base.
	Override fleet.Generation `json:"override"`
	// Last is the last entry that can be read from it; zero if none can.
	Last fleet.Position `json:"last,omitzero"`
	// Holds is how far it has the history that was given up. A volume that has been in a later generation ends past that.
	Holds fleet.Position `json:"holds,omitzero"`
	// From is the entry after which a mirror's log begins.
	From fleet.Position `json:"from,omitzero"`
	// Stored is how far the backup store can take a cluster that is blocked with no base.
	Stored fleet.Position `json:"stored,omitzero"`
	// Needed is set if it can't be read in full, and too few others can to show every acknowledged write.
	Needed bool `json:"needed,omitempty"`
	// Disputed is as in fleet.Loss.
	Disputed bool `json:"disputed,omitempty"`
	// LeftInStore is set if the override gave up another history, which only the backup store has.
	LeftInStore bool `json:"leftInStore,omitempty"`
	// Source is set for the data that the override was built on, which is listed only if it is needed.
	Source bool `json:"source,omitempty"`
	// Problem is why it can't be read, or can only in part.
	Problem *fleet.Refusal `json:"problem,omitempty"`
}

// SalvageMirrorRequest names a kept mirror. If it has the entry After, only what follows that is wanted.
type SalvageMirrorRequest struct {
	Cluster fleet.ClusterName `json:"cluster"`
	Mirror  fleet.MirrorID    `json:"mirror"`
	After   fleet.Position    `json:"after,omitzero"`
}

// SalvageRequest names a sealed member's volume, and the history that was kept in place of its own.
type SalvageRequest struct {
	Identity fleet.Identity `json:"identity"`
	Loss     fleet.Loss     `json:"loss"`
	// Remnants asks for the entries past the damage in its log instead. The volume need not be sealed then.
	Remnants *RemnantsRequest `json:"remnants,omitzero"`
}

// RemnantsRequest names a KeptVolume. Only what follows the entry After is wanted.
type RemnantsRequest struct {
	Volume   fleet.VolumeID   `json:"volume"`
	Override fleet.Generation `json:"override"`
	Source   bool             `json:"source,omitempty"`
	After    fleet.Position   `json:"after,omitzero"`
}
