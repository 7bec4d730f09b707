package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAnOverrideIsPendingUntilItOpens(t *testing.T) {
	bubble.Run(t, testAnOverrideIsPendingUntilItOpens)
}

func testAnOverrideIsPendingUntilItOpens(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	given, err := call(t, bed, pki.Admin, api.GiveOverride, message.OverrideRequest{Cluster: "billing", Plan: "p-billing", Reason: "fire"})
	require.NoError(t, err)
	record, err := bed.Store.Get(t.Context(), "billing")
	require.NoError(t, err)
	outcome := func(cert *fleet.Certificate) fleet.Outcome {
		record, err = bed.Store.Put(t.Context(), record, cert)
		require.NoError(t, err)
		all, err := call(t, bed, pki.Viewer, api.ListOverrides, rpc.None{})
		require.NoError(t, err)
		require.Len(t, all, 1)
		return all[0].Outcome
	}
	record.Begin()
	record.Origin = fleet.Origin{MinRevision: 1e9}
	require.Equal(t, fleet.Pending, outcome(&fleet.Certificate{Cluster: "billing", Generation: record.Generation, Override: &given}))
	record.Open(time.Now())
	require.Equal(t, fleet.CarriedOut, outcome(nil))
}
