package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/access"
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

// stopUploads stands in for a slow store, or for a large database. Downloads go on.
func (u user) stopUploads(store string) (resume func()) {
	mark := filepath.Join(store, "requorum-store.txt")
	require.NoError(u.t, os.Rename(mark, mark+".away"))
	return func() { require.NoError(u.t, os.Rename(mark+".away", mark)) }
}

func TestARebuiltClusterOutlivesItsVolumesBeforeItHasABase(t *testing.T) {
	t.Parallel()
	u, store := mirroredShop(t)
	old, err := filepath.Glob(filepath.Join(store, "shop", "*", "*.db"))
	require.NoError(t, err)
	resume := u.stopUploads(store)
	u.put(u.etcd(), "before")
	u.wipeEveryVolume()
	u.awaitMirrors(2)
	u.put(u.etcd(), "after")
	time.Sleep(2 * time.Second) // old mirrors would go by now
	u.wipeEveryVolume()
	resume()
	now, err := filepath.Glob(filepath.Join(store, "shop", "*", "*.db"))
	require.NoError(t, err)
	require.Equal(t, old, now)
	u.awaitMirrors(3)
	got, _ := u.contents("shop")
	require.Equal(t, map[string]string{"first": "value", "before": "value", "after": "value"}, got)
}

func TestARebuiltClusterOutlivesItsSourcesMirrorOrItsSourceBeforeItHasABase(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"keeper", "source"} {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			u, store := mirroredShop(t)
			resume := u.stopUploads(store)
			u.put(u.etcd(), "before")
			u.wipeEveryVolume()
			was := u.awaitMirrors(2)
			u.put(u.etcd(), "after")
			mirrors := was.InForce(was.Generation)
			first := mirrors[slices.IndexFunc(mirrors, func(m fleet.Mirror) bool { return m.Of.Volume == was.Origin.Source })]
			machine := first.Keeper
			if lost == "source" {
				machine = was.Member(was.Origin.Source).Machine
			}
			u.run("sim", "kill", string(machine), "--volumes", "lose")
			u.eventually(func(c *assert.CollectT) {
				shop := report[access.Explanation](c, u, "explain", "shop")
				require.Equal(c, message.Healthy, shop.Summary.State)
				require.Len(c, shop.Record.Members, 3)
				for _, member := range shop.Record.Members {
					require.NotEqual(c, machine, member.Machine)
					require.True(c, slices.ContainsFunc(shop.Record.InForce(shop.Record.Generation), func(m fleet.Mirror) bool {
						return m.Of.Volume == member.Volume && m.Keeper != machine
					}))
				}
			})
			u.run("sim", "revive", string(machine)) // it may keep one of the old mirrors
			u.wipeEveryVolume()
			resume()
			u.awaitMirrors(was.Generation + 1)
			got, _ := u.contents("shop")
			require.Equal(t, map[string]string{"first": "value", "before": "value", "after": "value"}, got)
		})
	}
}

// The first write is only in the mirrors from before the rebuild, and the second only in those since.
func TestWithItsBackupsLostARebuiltClusterIsSalvagedFromOldAndNewMirrors(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, fmt.Sprintf("lease: 2s\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop, mirror: none}]", store))
	u.await(message.Healthy, 1)
	u.put(u.etcd(), "first")
	u.run("backup", "shop")
	u.run("apply", "-f", u.file("clusters: [{name: shop, mirror: all}]")) // only now, so that no mirror has the whole log
	u.awaitMirrors(1)
	u.run("backup", "shop") // or the store might not reach the new mirrors before its uploads stop
	resume := u.stopUploads(store)
	u.put(u.etcd(), "before")
	u.wipeEveryVolume()
	u.awaitMirrors(2)
	u.put(u.etcd(), "after")
	require.NoError(t, os.RemoveAll(filepath.Join(store, "shop")))
	require.NoError(t, os.RemoveAll(filepath.Join(store, "~log")))
	u.wipeEveryVolume()
	resume()
	u.eventually(func(c *assert.CollectT) {
		blocked := report[access.Explanation](c, u, "explain", "shop").Record.Blocked
		require.NotNil(c, blocked)
		require.Contains(c, blocked.Why, "no database in reach can be brought up to it")
	})
	out, err := u.try("salvage", "shop")
	require.ErrorContains(t, err, "exit status 3", out)
	require.Regexp(t, `(?s)"key":"before".*"key":"after".*between entries`, out)
}

// Only the survivor's log has the first write, and only the new mirrors have the second. The store gets no snapshot of either.
func TestAnOverriddenClusterOutlivesItsVolumesBeforeItHasABase(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, fmt.Sprintf("lease: 2s\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop, mirror: none, layout: [z0, z0, z1]}]", store))
	u.run("backup", "shop")
	snapshots := filepath.Join(store, "shop", "*", "*.db*")
	old, err := filepath.Glob(snapshots)
	require.NoError(t, err)
	resume := u.stopUploads(store)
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
	resume()
	u.awaitMirrors(2)
	resume = u.stopUploads(store)
	after := u.put(u.etcd(), "after")
	u.run("pause", "shop", "--reason", "while its new snapshots are removed")
	now, err := filepath.Glob(snapshots)
	require.NoError(t, err)
	for _, path := range slices.DeleteFunc(now, func(path string) bool { return slices.Contains(old, path) }) {
		require.NoError(t, os.RemoveAll(path))
	}
	u.wipeEveryVolume()
	resume()

	u.await(message.Healthy, 3)
	got, revision := u.contents("shop")
	require.Equal(t, map[string]string{"before": "value", "after": "value"}, got)
	require.Equal(t, after, revision)
	certificates := report[access.Explanation](t, u, "explain", "shop").Certificates
	require.Contains(t, certificates[len(certificates)-1].Origin.Backup.Key, ".bridge")
	u.run("audit")
}
