package api

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// GetAuthority asks every part who still uses the old authority. That also brings each up to date with the rotation.
	GetAuthority = rpc.New[rpc.None, Authority]("admin/authority", pki.Admin, pki.Viewer)
	// RedialOldClients is GetAuthority, and asks the clients that connected with an old certificate to connect again.
	RedialOldClients = rpc.New[rpc.None, Authority]("admin/redial-old-clients", pki.Admin)
	// CheckRotation refuses unless the operator could take part in a rotation.
	CheckRotation = rpc.New[rpc.None, pki.Trust]("authority/check", pki.Admin)
	// PutRotations gives an operator a later state of the authority. Keys are only ever pushed, so none can be fetched with an old one.
	PutRotations = rpc.New[pki.Rotations, rpc.None]("authority/put", pki.KeyHolder)
	// TellTrust is answered by operators, agents and members. It is made only during a rotation, and so only at version 0.2.
	TellTrust = rpc.New[TrustNews, TrustReport]("authority/tell", pki.Operator, pki.Agent)
)

// TrustNews is what a part is told of a rotation.
type TrustNews struct {
	Trust pki.Trust `json:"trust"`
	// Redial has members ask their clients with old certificates to connect again.
	Redial bool `json:"redial,omitzero"`
}

// TrustReport is a part's answer, with those of a machine's members.
type TrustReport struct {
	// Behind names the parts that have yet to do what the stage asks of them.
	Behind    []string   `json:"behind,omitzero"`
	Sightings []Sighting `json:"sightings,omitzero"`
}

// Sighting is the last use of a certificate from one of the two authorities.
type Sighting struct {
	Holder pki.Identity `json:"holder"`
	// Key tells a cluster's clients apart.
	Key string `json:"key,omitzero"`
	Old bool   `json:"old,omitzero"`
	// Open is set while the connection is.
	Open bool      `json:"open,omitzero"`
	At   time.Time `json:"at"`
}

// Authority is the state of a fleet's certificate authority.
type Authority struct {
	Trust pki.Trust `json:"trust,omitzero"`
	// InForce has the old one first during a rotation.
	InForce []pki.Description `json:"inForce"`
	// Behind are the parts that will do what the stage asks by themselves, and Users all who need a person.
	Behind []string  `json:"behind,omitzero"`
	Users  []OldUser `json:"users,omitzero"`
	// OwnClientCA are the clusters with a clientCA. Nothing shows which authority such a client trusts.
	OwnClientCA []fleet.ClusterName `json:"ownClientCA,omitzero"`
}

// OldUser is somebody whom the old authority's retirement would shut out, or a running machine that it has.
type OldUser struct {
	// Kind is machine, gateway, client, or a person's role.
	Kind string `json:"kind"`
	// Name is a cluster's, for its clients.
	Name string `json:"name"`
	// User is the etcd user that those clients log in as.
	User string `json:"user,omitzero"`
	// Seen is zero for a machine that does not answer.
	Seen time.Time `json:"seen,omitzero"`
}

// SilentMachine is the Kind of a machine.
const SilentMachine = "machine"
