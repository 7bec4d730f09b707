package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAMirrorThatReturnsAfterAPartialDeletionStaysUntilTheBackupsAreErased(t *testing.T) {
	t.Parallel()
	bed := admintest.Start(t)
	o := &Operator{store: bed.Store}
	unwantedAfter := func(name fleet.ClusterName, limits *fleet.PartialDeletion) func() bool {
		c := admintest.Healthy(name, "z0r0m0", "z1r0m0", "z2r0m0")
		c.Record.Deletion = fleet.Deletion{Deleting: true, ConfirmedStopped: true, Partial: limits}
		bed.Add(c)
		r, err := bed.Store.Get(t.Context(), name)
		require.NoError(t, err)
		require.NoError(t, bed.Store.Delete(t.Context(), r))
		require.NoError(t, bed.Store.Sync(t.Context()))
		return func() bool {
			return o.judgeUnlisted(t.Context(), "keeper", mirror.Ref{ID: "silent", Of: r.Identity(r.Members[0])}).Unwanted
		}
	}
	require.True(t, unwantedAfter("whole", nil)())
	unwanted := unwantedAfter("partial", new(fleet.PartialDeletion))
	require.False(t, unwanted())

	var order api.EraseRequest
	order.Cluster, order.UID = "partial", admintest.Healthy("partial").Record.UID
	_, err := api.Erase.Call(t.Context(), rpc.NewClient(bed.Credentials(pki.Admin, "admin"), pki.Operator), bed.Address, order)
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err), "it has no backups")
	require.True(t, unwanted())
}
