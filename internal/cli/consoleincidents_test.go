package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/access"
)

func TestTheConsoleKeepsNoHealthyClusterAsDown(t *testing.T) {
	bubble.Run(t, testTheConsoleKeepsNoHealthyClusterAsDown)
}

func testTheConsoleKeepsNoHealthyClusterAsDown(t *testing.T) {
	bed, yesterday := admintest.Start(t), time.Now().Add(-24*time.Hour)
	shop := admintest.Blocked("shop", fleet.OutOfReach, "z0r0m0", "z0r1m0", "z1r0m0")
	shop.Record.NoteOutage(fleet.Span{From: yesterday, To: yesterday.Add(time.Minute)})
	shop.Record.DownSince = yesterday // the agents have told of its end before the quorum is proved
	bed.Add(shop)
	client, err := access.OpenViewer(bed.Dir)
	require.NoError(t, err)
	defer client.Close()
	view := consoleView{new(globals), client, newPastOutages()}
	stillDown := func() bool {
		incidents, err := view.Incidents(t.Context())
		require.NoError(t, err)
		return incidents.([]review.Incident)[0].To.IsZero()
	}
	require.True(t, stillDown())

	record, err := bed.Store.Get(t.Context(), "shop")
	require.NoError(t, err)
	record.Blocked, record.DownSince = nil, time.Time{}
	_, err = bed.Store.Put(t.Context(), record, nil)
	require.NoError(t, err)
	bed.Find(admintest.Healthy("shop", "z0r0m0", "z0r1m0", "z1r0m0"))
	require.False(t, stillDown())
}
