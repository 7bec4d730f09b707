package api

import (
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// What operators ask of each other.
var (
	// Heartbeat shows that a replica is alive, and what waits in its queues. It names the
	// machines that the caller has stopped hearing.
	Heartbeat = rpc.New[[]fleet.MachineID, Pulse]("peer/heartbeat", pki.Operator)
	// AskFloors returns the floors that a replica has heard of, for each cluster in turn.
	AskFloors = rpc.New[[]fleet.ClusterUID, []fleet.Floors]("peer/floors", pki.Operator).Version(2)
	// AskLateBackups returns by how much the backups of a replica's own clusters are late, for those that are.
	AskLateBackups = rpc.New[rpc.None, map[fleet.ClusterUID]time.Duration]("peer/late-backups", pki.Operator)
	// AskOwner has the replica that owns a cluster assess it, since only it knows what is queued.
	AskOwner = rpc.New[fleet.ClusterName, message.Assessment]("peer/assess", pki.Operator)
)

// Pulse is a replica's answer to a heartbeat.
type Pulse struct {
	// Able is set while it can reach the ledger, the scheduler and some agents, and so owns a share.
	Able bool `json:"able"`
	// Unable says what it lacks otherwise.
	Unable string           `json:"unable,omitempty"`
	Queues map[string]Queue `json:"queues,omitempty"`
	// Heard is how long ago it heard each of the machines asked about, if that was lately.
	Heard map[fleet.MachineID]time.Duration `json:"heard,omitempty"`
	// CutOff counts the live machines that it can't reach.
	CutOff int `json:"cutOff,omitempty"`
	// Shut counts its hot recoveries whose gates have yet to open.
	Shut int64 `json:"shut,omitzero"`
	// View is how well it hears each place.
	View detect.View `json:"view,omitzero"`
}

// Queue is what waits for one resource at one replica.
type Queue struct {
	Length int            `json:"length"`
	First  admission.Rank `json:"first"`
}
