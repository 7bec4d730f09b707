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
)

func TestTheLeasesOfAClusterWithOnlyABackupAreListed(t *testing.T) {
	bed, look, agents := admintest.Start(t), blockedBilling(), http.NewServeMux()
	look.Volumes, look.Record.Members, look.Block.Source, look.Block.Backup = nil, nil, "", &fleet.Backup{Key: "billing/uid/only"}
	bed.Add(look)
	asked := make(chan api.ReadLeasesRequest, 1)
	api.LookVolume.Handle(agents, func(context.Context, message.VolumeRef) (none message.VolumeState, _ error) { return none, nil })
	api.ReadLeases.Handle(agents, func(_ context.Context, req api.ReadLeasesRequest) (none fleet.TenantLeases, _ error) {
		asked <- req
		return none, nil
	})
	bed.ServeAgents(agents)

	_, err := call(t, bed, pki.Admin, api.ListLeases, api.LeasesRequest{Cluster: "billing", Plan: look.Block.Plan})
	require.NoError(t, err)
	require.EqualValues(t, "billing", (<-asked).Volume.Cluster())
}
