package admin_test

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func TestTheLastReleasesDeletionKeepsTheWritesAfterItsBackup(t *testing.T) {
	bed := admintest.Start(t)
	bed.OnBackUp(func(context.Context, api.BackUpRequest) (fleet.Backup, error) { return fleet.Backup{}, nil })
	for name, last := range map[fleet.ClusterName]bool{"backed-up": true, "no-backup": false} {
		bed.Add(admintest.Healthy(name, "z0r0m0", "z1r0m0", "z2r0m0"))
		uid := bed.Record(name).UID
		require.NoError(t, os.MkdirAll(bed.BackupDir, 0o700))
		require.NoError(t, bed.Backups.Mark(t.Context()))
		_, err := call(t, bed, pki.Admin, api.BackUp, api.BackUpRequest{ClusterRef: message.ClusterRef{Cluster: name, UID: uid}, KeepAll: last})
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(bed.BackupDir)) // the store fails between the two calls
		give(t, bed, api.Delete, api.DeleteRequest{Cluster: name, UID: uid})
		require.Equal(t, last, bed.Record(name).OwesLastWrites(), name)
	}
}
