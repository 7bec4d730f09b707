package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// AskRelease is answered by operators and agents, from release 0.2 on.
	AskRelease = rpc.New[rpc.None, Releases]("part/release", pki.Operator)
	// GetUpgrade asks every part which release it runs, unless the fleet's version is the newest already.
	GetUpgrade = rpc.New[rpc.None, Upgrade]("admin/upgrade", pki.Admin, pki.Provisioner, pki.Viewer)
	// FinishUpgrade raises the fleet's version. It is refused while any part runs an older release, or may do so.
	FinishUpgrade = rpc.New[FinishRequest, Upgrade]("admin/finish-upgrade", pki.Admin).Ordered()
)

// Releases is what an operator or an agent says of its own program, and of those that only it can see.
type Releases struct {
	Own fleet.Version `json:"own"`
	// FleetVersion is the highest that it has heard of.
	FleetVersion fleet.Version `json:"fleetVersion"`
	// Members has an agent's running members. The release is nil for one that has yet to answer it.
	Members map[fleet.VolumeID]*fleet.Version `json:"members,omitzero"`
	// Programs are an agent's.
	Programs *Programs `json:"programs,omitzero"`
	// Gateways has those that have lately called an operator.
	Gateways map[string]GatewayCall `json:"gateways,omitzero"`
}

// GatewayCall is a gateway's last call to one operator.
type GatewayCall struct {
	Release fleet.Version `json:"release"`
	Age     time.Duration `json:"age"`
}

// FinishRequest is a person's decision to give up the way back.
type FinishRequest struct {
	// To is the version that the caller means. It must be the operators' release.
	To fleet.Version `json:"to"`
	// ConfirmedStopped is the person's word that the parts which don't answer are off.
	ConfirmedStopped bool `json:"confirmedStopped,omitzero"`
	// Present is set if the caller means whichever upgrade is under way. It then ends a rollout even if the version stays as it is.
	Present bool `json:"present,omitzero"`
}

// Upgrade is how far the fleet has come towards the release of the operator that answers.
type Upgrade struct {
	FleetVersion fleet.Version `json:"fleetVersion"`
	Release      fleet.Version `json:"release"`
	// Due is set if the fleet's version is behind, and every part runs the release.
	Due bool `json:"due"`
	// Older are the parts that run an older release, and Silent those that did not say.
	Older  []Part `json:"older,omitzero"`
	Silent []Part `json:"silent,omitzero"`
}

// Part is an operator, a machine, a member or a gateway.
type Part struct {
	Kind string `json:"kind"`
	Name string `json:"name"`
}

func (p Part) String() string { return p.Kind + " " + p.Name }
