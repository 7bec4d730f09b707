package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
)

// The first override's source has the highest term of all, in a generation that never opened, and lacks the write.
func TestSalvagePrintsALostWriteAfterAnOverrideThatNeverOpened(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, fmt.Sprintf("lease: 2s\nmirror: none\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop}]", store))
	etcd := u.etcd()
	u.put(etcd, "backed-up")
	u.run("backup", "shop")
	u.put(etcd, "on-all-three")
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "verify") })
	members := slices.DeleteFunc(report[[]sim.Process](t, u, "sim", "ps"), func(p sim.Process) bool { return p.Role != "member" })
	third, two := members[0], members[1:]
	u.run("pause", "shop", "--reason", "so that no member is replaced")
	u.run("sim", "kill", third.Machine)
	u.put(etcd, "on-two-only")
	for _, m := range two {
		u.run("sim", "kill", m.Machine, "--volumes", "unreachable")
	}
	u.run("sim", "revive", third.Machine)
	u.run("resume", "shop")
	record := func(t require.TestingT) fleet.Cluster {
		return report[access.Explanation](t, u, "explain", "shop").Record
	}

	mark := filepath.Join(store, "requorum-store.txt")
	marked, err := os.ReadFile(mark)
	require.NoError(t, err)
	require.NoError(t, os.Remove(mark)) // an override opens only once the store has its record
	u.overrideShop()
	u.eventually(func(t *assert.CollectT) {
		require.Contains(t, u.run("explain", "shop"), "stays shut until the backup store")
	})
	u.run("pause", "shop", "--reason", "so that they are lost at once")
	for _, m := range record(t).Members {
		if m.Machine != "" {
			u.run("sim", "kill", string(m.Machine), "--volumes", "unreachable")
		}
	}
	require.NoError(t, os.WriteFile(mark, marked, 0o600))
	u.run("resume", "shop")
	u.eventually(func(t *assert.CollectT) {
		blocked := record(t).Blocked
		require.True(t, blocked != nil && blocked.Backup != nil)
	})
	require.EqualValues(t, 1, record(t).Opened)
	u.overrideShop()
	u.put(etcd, "since")
	left, _ := u.contents("shop")
	require.NotContains(t, left, "on-two-only")

	u.run("sim", "revive", "all")
	u.eventually(func(t *assert.CollectT) {
		kept := report[[]struct{ Problem any }](t, u, "salvage", "shop", "--list")
		require.NotEmpty(t, kept)
		require.False(t, slices.ContainsFunc(kept, func(k struct{ Problem any }) bool { return k.Problem != nil }))
	})
	out, _ := u.try("salvage", "shop") // its exit code says whether it may lack other writes
	require.Contains(t, out, `"on-two-only"`)
}
