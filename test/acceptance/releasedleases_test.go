package acceptance

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/lab/sim"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/access"
)

// Only the log of one volume shows the releases, and the override passes over that for its damaged database.
// It puts them in its own log, which a rebuild from the backup and the new mirrors then has to replay.
func TestAnOverrideAppliesTheReleasesOnASealedVolumeAndARebuildReplaysThem(t *testing.T) {
	t.Parallel()
	overrideAfterReleases(t, 0)
}

func TestAnOverrideHearsOfAMoveBehindMorePutsThanItsRequestHasRoomFor(t *testing.T) {
	t.Parallel()
	overrideAfterReleases(t, 8)
}

// overrideAfterReleases loses some puts with keys of half a MiB first.
func overrideAfterReleases(t *testing.T, largePuts int) {
	store := t.TempDir()
	u := up(t, fmt.Sprintf("lease: 2s\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop, mirror: none}]", store))
	etcd := u.etcd()
	u.hold(etcd, "held", time.Hour)
	released, _ := u.hold(etcd, "released", time.Hour)
	left, _ := u.hold(etcd, "moved", time.Hour)
	u.run("backup", "shop")
	resume := u.stopUploads(store)
	for i := range largePuts {
		u.put(etcd, fmt.Sprint(i, strings.Repeat("k", 1<<19)))
	}
	u.release(etcd, "released", released)
	u.put(etcd, "moved")
	u.release(etcd, "no such key", left)
	u.put(etcd, "row-to-damage")
	last := u.put(etcd, "last")

	members := slices.DeleteFunc(report[[]sim.Process](t, u, "sim", "ps"), func(p sim.Process) bool { return p.Role != "member" })
	witness := members[0]
	u.eventually(func(c *assert.CollectT) {
		disk, err := etcddir.Read(witness.DataDir)
		require.NoError(c, err)
		require.GreaterOrEqual(c, int64(disk.Revision), last)
	})
	u.run("pause", "shop", "--reason", "so that no member is replaced")
	for _, m := range members[1:] {
		u.run("sim", "kill", m.Machine, "--volumes", "lose")
	}
	u.run("sim", "kill", witness.Machine)
	path := etcddir.DatabasePath(witness.DataDir)
	database, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(database, []byte("row-to-damage"), []byte("row-is-broken")), 0o600))
	u.run("sim", "revive", witness.Machine)
	u.run("resume", "shop")
	u.eventually(func(c *assert.CollectT) {
		blocked := report[access.Explanation](c, u, "explain", "shop").Record.Blocked
		require.True(c, blocked != nil && blocked.Backup != nil)
	})
	u.run("apply", "-f", u.file("clusters: [{name: shop, mirror: all}]"))
	u.overrideShop()
	rebuilt := u.awaitMirrors(2).Generation + 1
	want := map[string]string{"held": "mine", "moved": "mine"}
	got, _ := u.contents("shop")
	require.Equal(t, want, got)

	u.wipeEveryVolume()
	resume()
	u.awaitMirrors(rebuilt)
	got, _ = u.contents("shop")
	require.Equal(t, want, got)
	u.run("audit")
}
