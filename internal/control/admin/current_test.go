package admin_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestStatusShowsEveryWriteThatHasEnded(t *testing.T) {
	bubble.Run(t, testStatusShowsEveryWriteThatHasEnded)
}

func testStatusShowsEveryWriteThatHasEnded(t *testing.T) {
	bed := admintest.Start(t)
	client := rpc.NewClient(bed.Credentials(pki.Viewer, "sam"), pki.Operator)
	for i := range 50 {
		pause := &fleet.Pause{Reason: strconv.Itoa(i), Until: time.Now().Add(time.Hour)}
		require.NoError(t, bed.Store.UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Pause = pause }))
		status, err := api.GetStatus.Call(t.Context(), client, bed.Address, api.StatusRequest{})
		require.NoError(t, err)
		require.NotNil(t, status.Pause)
		require.Equal(t, pause.Reason, status.Pause.Reason)
	}
}
