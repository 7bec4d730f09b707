package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/wire/api"
)

// No operator's round runs here, so only the call itself can tell the store.
func TestADeletionIsInTheStoreWhenItReturns(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0"))
	record, err := bed.Store.Get(t.Context(), "billing")
	require.NoError(t, err)
	require.NoError(t, bed.Backups.PutRecordCopy(t.Context(), bed.Store.CopyOf(record)))
	give(t, bed, api.Delete, api.DeleteRequest{Cluster: "billing", UID: record.UID})
	holdings, err := bed.Backups.Holdings(t.Context(), "billing")
	require.NoError(t, err)
	require.Len(t, holdings, 1)
	require.True(t, holdings[0].Deleting, "a rebuild would not know")
}
