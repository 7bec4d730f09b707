package api

import (
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Export returns the request that would make the fleet's clusters and settings as they are.
var Export = rpc.New[rpc.None, ApplyRequest]("admin/export", pki.Admin, pki.Viewer)
