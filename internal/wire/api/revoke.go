package api

import (
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Revoke has every part refuse the certificates of an identity or key, for good. It returns all that are revoked.
var Revoke = rpc.New[pki.Identity, []string]("admin/revoke", pki.Admin)

// ListRevoked returns all that an agent has been told to turn away, for a rebuild of the ledger.
var ListRevoked = rpc.New[rpc.None, pki.Revoked]("agent/revoked", pki.Operator)

// TellRevoked gives an agent the list ahead of its next lease.
var TellRevoked = rpc.New[pki.Revoked, rpc.None]("agent/revoke", pki.Operator)

// PushRevoked gives a member the list, if its agent can't write the file that they share.
var PushRevoked = rpc.New[pki.Revoked, rpc.None]("member/revoke", pki.Agent)

// ListCallers returns who has called the operator in the last day.
var ListCallers = rpc.New[rpc.None, []pki.Identity]("admin/callers", pki.Admin)
