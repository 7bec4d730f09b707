package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What any operator answers about the backup store. None of it needs the ledger.
var (
	// AskStoreGrant tells an agent how to write to the store.
	AskStoreGrant = rpc.New[rpc.None, message.StoreGrant]("operator/store-grant", pki.Agent)
	// AskFileKey gives an agent the key of one encrypted object, if that is of one of its clusters.
	AskFileKey = rpc.New[FileKeyRequest, []byte]("operator/file-key", pki.Agent)
	// CheckStoreUse refuses unless a machine may use a cluster's backups. The simulated store asks it.
	CheckStoreUse = rpc.New[StoreUse, rpc.None]("operator/store-use", pki.Platform)
	// ClaimStore takes a reason. It makes the place a store, and this installation the one that writes the fleet's part of it.
	ClaimStore = rpc.New[string, rpc.None]("admin/claim-store", pki.Admin)
)

// FileKeyRequest names an object, and has its age header.
type FileKeyRequest struct {
	Key    string `json:"key"`
	Header []byte `json:"header"`
}

// StoreUse is a machine's access to the backups under a name.
type StoreUse struct {
	Machine fleet.MachineID   `json:"machine"`
	Cluster fleet.ClusterName `json:"cluster"`
}
