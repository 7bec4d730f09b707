package admin_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAnEarlierCommandsListingHasTheLastSecondsArchivedFirst(t *testing.T) {
	bed, agents, look := admintest.Start(t), http.NewServeMux(), admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0")
	look.Volumes[0].Leads, look.Record.UID = true, "uid"
	bed.Add(look)
	var flushes atomic.Int64
	api.FlushArchive.Handle(agents, func(context.Context, fleet.Identity) (rpc.None, error) {
		flushes.Add(1)
		return rpc.None{}, nil
	})
	bed.ServeAgents(agents)
	shop := message.ClusterRef{Cluster: "shop", UID: look.Record.UID}
	_, err := call(t, bed, pki.Admin, api.ListEras, shop)
	require.NoError(t, err)
	require.Zero(t, flushes.Load())
	_, err = call(t, bed, pki.Admin, rpc.New[message.ClusterRef, message.Restorable]("admin/eras"), shop)
	require.NoError(t, err)
	require.EqualValues(t, 1, flushes.Load())
}
