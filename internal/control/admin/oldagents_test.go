package admin_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAnOrderThatAnAgentIsTooOldForSealsNothing(t *testing.T) {
	bed, agents := admintest.Start(t), http.NewServeMux()
	bed.Add(blockedBilling())
	api.Rewrite.Handle(agents, func(_ context.Context, req message.RewriteRequest) (rpc.None, error) {
		if req.Origin.Revoke.Bound != 0 {
			return rpc.None{}, fleet.Refuse(fleet.Invalid, "unknown field")
		}
		return rpc.None{}, nil
	})
	bed.ServeAgents(agents)
	before := bed.Record("billing")
	_, err := call(t, bed, pki.Admin, api.GiveOverride, message.OverrideRequest{Cluster: "billing", Plan: "p-billing", Reason: "fire"})
	require.ErrorContains(t, err, "too old")
	require.Equal(t, before, bed.Record("billing"))
}
