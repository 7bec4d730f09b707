package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
)

// The store refuses the entries that would lead into the new history, and then gets no snapshot of it.
func TestAnOverriddenClusterHasABaseThoughItsBridgeWasNotStored(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	archive := filepath.Join(store, "~log")
	require.NoError(t, os.Symlink("nowhere", archive))
	u := up(t, fmt.Sprintf("lease: 2s\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop, mirror: none, layout: [z0, z0, z1]}]", store))
	u.put(u.etcd(), "before")
	far, near := u.byZone()
	u.eventually(func(c *assert.CollectT) {
		disk, err := etcddir.Read(near.DataDir)
		require.NoError(c, err)
		require.Greater(c, disk.Revision, fleet.Revision(1))
	})
	u.run("pause", "shop", "--reason", "so that they are lost at once")
	for _, m := range far {
		u.run("sim", "kill", m.Machine, "--volumes", "lose")
	}
	u.run("resume", "shop")
	u.run("apply", "-f", u.file("clusters: [{name: shop, mirror: all}]"))
	u.overrideShop()
	u.awaitMirrors(2)
	resume := u.stopUploads(store)
	after := u.put(u.etcd(), "after")
	u.run("pause", "shop", "--reason", "while its new snapshots are removed")
	snapshots, err := filepath.Glob(filepath.Join(store, "shop", "*", "*.db"))
	require.NoError(t, err)
	for _, path := range snapshots {
		require.NoError(t, os.Remove(path))
	}
	u.wipeEveryVolume()
	resume()

	u.await(message.Healthy, 3)
	got, revision := u.contents("shop")
	require.Equal(t, map[string]string{"before": "value", "after": "value"}, got)
	require.Equal(t, after, revision)
	u.run("audit")
}
