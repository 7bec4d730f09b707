package acceptance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestSnapshotsThatFailShowInTheStatusWhileTheArchiveGoesOn(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, "topology: {machinesPerRack: 1}\nbackups: {url: 'file://"+store+"', every: 2s}\nclusters: [{name: shop}]\n")
	folder := filepath.Join(store, filepath.Dir(report[fleet.Backup](t, u, "backup", "shop").Key))
	u.eventually(func(c *assert.CollectT) { // a backup may make the folder again in between
		require.NoError(c, os.RemoveAll(folder))
		require.NoError(c, os.Symlink("nowhere", folder))
	})
	u.eventually(func(c *assert.CollectT) {
		require.Equal(c, []fleet.ClusterName{"shop"}, report[api.Status](c, u, "status").Unarchived)
	})
	require.NoError(t, os.Remove(folder))
	u.eventually(func(c *assert.CollectT) { require.Empty(c, report[api.Status](c, u, "status").Unarchived) })
}
