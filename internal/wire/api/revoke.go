package api

import (
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Revoke has every part refuse the certificates of an identity or key, for good. It returns all that are revoked.
var Revoke = rpc.New[pki.Identity, []string]("admin/revoke", pki.Admin)

// ListRevoked returns all that an agent has been told to turn away, for a rebuild of the ledger.
var ListRevoked = rpc.New[rpc.None, pki.Revoked]("agent/revoked", pki.Operator)
