package api

import (
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Revoke has every part refuse the certificates of an identity or key, for good. It returns all that are revoked.
// If that would cut off clients whose certificates an admin fetched, it revokes only the admin, and refuses with a list of their clusters.
var Revoke = rpc.New[pki.Identity, []string]("admin/revoke", pki.Admin)

// RevokeWithClients is Revoke for the admin of a name, and for all the clients' certificates that they fetched.
var RevokeWithClients = rpc.New[string, CutOff]("admin/revoke-with-clients", pki.Admin)

// CutOff has all that are revoked, and the clusters whose clients need new certificates.
type CutOff struct {
	Revoked  []string            `json:"revoked"`
	Clusters []fleet.ClusterName `json:"clusters"`
	// Partial is set if a rebuild of the ledger may have forgotten some.
	Partial bool `json:"partial,omitzero"`
}

// Any reports whether some client may be cut off.
func (c CutOff) Any() bool { return len(c.Clusters) > 0 || c.Partial }

// Whose names those clusters for people.
func (c CutOff) Whose() string {
	var names []string
	for _, name := range c.Clusters {
		names = append(names, string(name))
	}
	if c.Partial {
		names = append(names, "any clusters that a rebuild of the ledger has forgotten to list")
	}
	return strings.Join(names, ", ")
}

// ListRevoked returns all that an agent has been told to turn away, for a rebuild of the ledger.
var ListRevoked = rpc.New[rpc.None, pki.Revoked]("agent/revoked", pki.Operator)

// TellRevoked gives an agent the list ahead of its next lease.
var TellRevoked = rpc.New[pki.Revoked, rpc.None]("agent/revoke", pki.Operator)

// PushRevoked gives a member the list, since its agent may be dead, or unable to write the file that they share.
var PushRevoked = rpc.New[pki.Revoked, rpc.None]("member/revoke", pki.Agent, pki.Operator)

// ListCallers returns who has called the operator in the last day.
var ListCallers = rpc.New[rpc.None, []pki.Identity]("admin/callers", pki.Admin).Harmless()
