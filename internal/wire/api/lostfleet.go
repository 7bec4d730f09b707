package api

import (
	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// SucceedFleet makes each inherited cluster that is restored from then on accept its clients' certificates from that fleet.
var SucceedFleet = rpc.New[fleet.LostFleet, rpc.None]("admin/succeed-fleet", pki.Admin).Ordered()
