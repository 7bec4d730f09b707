package access_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestAnOperatorOfDdde32baIsFoundOutBeforeALastBackupAndDeletesWithoutOne(t *testing.T) {
	bed := admintest.Start(t)
	old := operator(t, bed, func(mux *http.ServeMux) {
		api.Delete.Handle(mux, func(_ context.Context, req api.DeleteRequest) (none rpc.None, _ error) {
			if req.NoLastWrites {
				return none, fleet.Refuse(fleet.Invalid, "unknown field")
			}
			return none, nil
		})
	})
	require.NoError(t, clientOf(t, bed, bed.Address).CheckDeletes(t.Context(), "shop"))
	mixed := clientOf(t, bed, bed.Address, old)
	require.Eventually(t, func() bool { // one that is slow is passed over
		return fleet.ReasonOf(mixed.CheckDeletes(t.Context(), "shop")) == fleet.Mismatch
	}, 2*time.Minute, 10*time.Millisecond)
	order := api.DeleteRequest{Cluster: "shop", UID: "u", NoLastWrites: true}
	require.NoError(t, clientOf(t, bed, old).Delete(t.Context(), order, false, func() error { return nil }))

	order.NoLastWrites = false
	var record fleet.Cluster
	require.NoError(t, clientOf(t, bed, old).DeleteUnbacked(t.Context(), order, record), "it never opened")
	record.Opened, record.Blocked = 1, &fleet.Block{}
	require.ErrorContains(t, clientOf(t, bed, old).DeleteUnbacked(t.Context(), order, record), "too old")
}
