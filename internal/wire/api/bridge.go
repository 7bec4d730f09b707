package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// StoreBridge has an override's source upload the entries that it began with and that the archive lacks.
var StoreBridge = rpc.New[BridgeRequest, rpc.None]("agent/store-bridge", pki.Operator)

// StoreWholeBridge has it upload its database instead.
var StoreWholeBridge = rpc.New[fleet.Identity, rpc.None]("agent/store-whole-bridge", pki.Operator)

// ExportMember is SnapshotMember for that source, whose gate has yet to open. The copy need not be current.
var ExportMember = rpc.New[fleet.Identity, rpc.None]("member/export", pki.Agent)

// BridgeRequest names the source of a generation that has yet to open.
type BridgeRequest struct {
	Source fleet.Identity `json:"source"`
	Origin fleet.Origin   `json:"origin"`
}
