package acceptance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/cli/access"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/lab/sim"
)

func mirroredShop(t *testing.T) (_ user, store string) {
	store = t.TempDir()
	u := up(t, fmt.Sprintf("lease: 2s\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop, mirror: all}]", store))
	u.awaitMirrors(1)
	u.put(u.etcd(), "first")
	u.run("backup", "shop")
	return u, store
}

// awaitMirrors returns the record once shop is whole and compared, in a generation or a later one, with every member mirrored.
func (u user) awaitMirrors(g fleet.Generation) (record fleet.Cluster) {
	u.eventually(func(c *assert.CollectT) {
		shop := report[access.Explanation](c, u, "explain", "shop")
		record = shop.Record
		require.Equal(c, message.Healthy, shop.Summary.State)
		require.GreaterOrEqual(c, record.Generation, g)
		require.Len(c, record.InForce(record.Generation), 3)
		require.True(c, record.IsVerified())
	})
	return record
}

// wipeEveryVolume spares the machines, which may keep old mirrors.
func (u user) wipeEveryVolume() {
	u.run("pause", "shop", "--reason", "so that they are lost at once")
	for _, p := range report[[]sim.Process](u.t, u, "sim", "ps") {
		if p.Role == "member" {
			require.NoError(u.t, syscall.Kill(p.PID, syscall.SIGSTOP))
			u.eventually(func(c *assert.CollectT) { require.NoError(c, os.RemoveAll(p.DataDir)) })
			_ = syscall.Kill(p.PID, syscall.SIGKILL) // its agent may have been first
		}
	}
	u.run("resume", "shop")
}

func TestOldMirrorsGoOnceARebuiltClusterHasABase(t *testing.T) {
	t.Parallel()
	u, _ := mirroredShop(t)
	u.put(u.etcd(), "before")
	u.wipeEveryVolume()
	u.awaitMirrors(2)
	u.eventually(func(c *assert.CollectT) {
		require.Len(c, report[access.Explanation](c, u, "explain", "shop").Record.Mirrors, 3)
	})
	u.put(u.etcd(), "after")
	u.wipeEveryVolume()
	u.await(message.Healthy, 3)
	got, _ := u.contents("shop")
	require.Equal(t, map[string]string{"first": "value", "before": "value", "after": "value"}, got)
}

// A store that takes no upload stands in for a slow one, or for a large database.
func TestARebuiltClusterOutlivesItsVolumesBeforeItHasABase(t *testing.T) {
	t.Parallel()
	u, store := mirroredShop(t)
	old, err := filepath.Glob(filepath.Join(store, "shop", "*", "*.db"))
	require.NoError(t, err)
	mark := filepath.Join(store, "requorum-store.txt")
	require.NoError(t, os.Rename(mark, mark+".away")) // which stops uploads, and no download
	u.put(u.etcd(), "before")
	u.wipeEveryVolume()
	u.awaitMirrors(2)
	u.put(u.etcd(), "after")
	time.Sleep(2 * time.Second) // old mirrors would go by now
	u.wipeEveryVolume()
	require.NoError(t, os.Rename(mark+".away", mark))
	now, err := filepath.Glob(filepath.Join(store, "shop", "*", "*.db"))
	require.NoError(t, err)
	require.Equal(t, old, now)

	var outcome error
	u.eventually(func(c *assert.CollectT) {
		shop := report[access.Explanation](c, u, "explain", "shop").Record
		if outcome = nil; shop.Opened < 3 {
			require.NotNil(c, shop.Blocked)
			outcome = errors.New(shop.Blocked.Why)
		}
	})
	known.Bug{Name: "no base until a snapshot", Symptom: "no database in reach can be brought up to it"}.Always(t, outcome)
	out, err := u.try("salvage", "shop")
	require.ErrorContains(t, err, "exit status 3", out)
	require.Regexp(t, `(?s)"key":"before".*"key":"after".*between entries`, out)
}
