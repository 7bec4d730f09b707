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

func TestNoDeletionIsOrderedWhoseLastWritesAnOldOperatorCouldDestroy(t *testing.T) {
	bed, other := admintest.Start(t), http.NewServeMux()
	bed.ServeOperator("op1", other)
	bed.OnBackUp(func(context.Context, api.BackUpRequest) (fleet.Backup, error) { return fleet.Backup{}, nil })
	for _, name := range []fleet.ClusterName{"shop", "spare"} {
		bed.Add(admintest.Healthy(name, "z0r0m0", "z1r0m0", "z2r0m0"))
	}
	shop := message.ClusterRef{Cluster: "shop", UID: bed.Record("shop").UID}
	order := api.DeleteRequest{Cluster: "shop", UID: shop.UID}

	_, err := call(t, bed, pki.Admin, api.BackUp, api.BackUpRequest{ClusterRef: shop, KeepAll: true})
	require.ErrorContains(t, err, "op1 is too old", "every release's command begins with this call")
	_, err = call(t, bed, pki.Admin, api.DeleteBackedUp, order)
	require.ErrorContains(t, err, "op1 is too old")
	require.False(t, bed.Record("shop").Deleting)

	give(t, bed, api.BackUp, api.BackUpRequest{ClusterRef: message.ClusterRef{Cluster: "spare", UID: bed.Record("spare").UID}})
	give(t, bed, api.Delete, api.DeleteRequest{Cluster: "spare", UID: bed.Record("spare").UID})
	require.True(t, bed.Record("spare").Deleting, "--no-backup promises nothing")

	api.DeleteBackedUp.Handle(other, func(context.Context, api.DeleteRequest) (rpc.None, error) {
		t.Error("the question was taken for an order")
		return rpc.None{}, nil
	})
	give(t, bed, api.DeleteBackedUp, order)
	require.True(t, bed.Record("shop").OwesLastWrites())
}
