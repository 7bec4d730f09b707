package api

import (
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Revoke has every part refuse the certificates of an identity or key, for good. It returns all that are revoked.
var Revoke = rpc.New[pki.Identity, []string]("admin/revoke", pki.Admin)
