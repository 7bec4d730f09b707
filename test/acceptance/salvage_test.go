package acceptance

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/node/etcddir"
)

func (u user) overrideShop() {
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "override", "shop", "--plan", u.blockedPlan().ID, "--accept-data-loss", "--confirm-stopped", "--reason", "z0 burned down")
	})
}

func TestSalvagePrintsWhatTheSourceHadPastItsDamage(t *testing.T) {
	t.Parallel()
	u := up(t, "lease: 2s\nmirror: none\nrebalance: false\nclusters: [{name: shop, layout: [z0, z0, z1]}]")
	processes := report[[]sim.Process](t, u, "sim", "ps")
	survivor := processes[slices.IndexFunc(processes, func(p sim.Process) bool { return p.Role == "member" && strings.HasPrefix(p.Machine, "z1") })]
	etcd, database := u.etcd(), etcddir.DatabasePath(survivor.DataDir)
	u.run("pause", "shop", "--reason", "so that the survivor stays where it is")
	u.run("sim", "pause", survivor.Machine)
	early, err := os.ReadFile(database)
	require.NoError(t, err)
	u.run("sim", "resume", survivor.Machine)
	var last int64
	for _, key := range []string{"write-kept", "write-hit", "write-after-1", "write-after-2"} {
		last = u.put(etcd, key)
	}
	u.eventually(func(t *assert.CollectT) {
		disk, err := etcddir.Read(survivor.DataDir)
		require.NoError(t, err)
		require.GreaterOrEqual(t, int64(disk.Revision), last)
	})
	u.run("sim", "kill", survivor.Machine)
	u.run("sim", "kill", "z0", "--volumes", "lose")

	require.NoError(t, os.WriteFile(database, early, 0o600)) // as if it had yet to apply them
	segments, err := filepath.Glob(filepath.Join(survivor.DataDir, "member", "wal", "*.wal"))
	require.NoError(t, err)
	log, err := os.ReadFile(slices.Max(segments))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(slices.Max(segments), bytes.ReplaceAll(log, []byte("write-hit"), []byte("write-hot")), 0o600))
	u.run("sim", "revive", survivor.Machine)
	u.run("resume", "shop")
	u.overrideShop()
	u.await(message.Healthy, 2)
	left, _ := u.contents("shop")
	require.Equal(t, map[string]string{"write-kept": "value"}, left)

	out, err := u.try("salvage", "shop")
	require.ErrorContains(t, err, "exit status 3", out)
	require.Regexp(t, `(?s)"write-after-1".*"write-after-2".*it lacks entr(y|ies) \d+`, out)
	require.NotRegexp(t, `write-(kept|h.t)`, out)
}

func TestSalvageTrustsNoVolumeThatWasRolledBack(t *testing.T) {
	t.Parallel()
	u := up(t, "lease: 2s\nmirror: none\nrebalance: false\nclusters: [{name: shop, layout: [z0, z1, z2]}]")
	members := slices.DeleteFunc(report[[]sim.Process](t, u, "sim", "ps"), func(p sim.Process) bool { return p.Role != "member" })
	behind, undone, away, etcd := members[0], members[1], members[2], u.etcd()
	u.run("pause", "shop", "--reason", "so that no member is replaced")
	u.run("sim", "kill", undone.Machine)
	old := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(old, os.DirFS(undone.DataDir)))
	u.put(etcd, "kept")
	u.run("sim", "revive", undone.Machine)
	u.run("resume", "shop")
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "verify") })
	u.run("pause", "shop", "--reason", "so that no member is replaced")
	u.run("sim", "kill", behind.Machine)
	u.put(etcd, "lost")
	time.Sleep(3 * time.Second) // for its floor to be reported
	u.run("sim", "kill", away.Machine, "--volumes", "unreachable")
	u.run("sim", "kill", undone.Machine)
	require.NoError(t, os.RemoveAll(undone.DataDir))
	require.NoError(t, os.CopyFS(undone.DataDir, os.DirFS(old)))
	u.run("sim", "revive", behind.Machine)
	u.run("sim", "revive", undone.Machine)
	u.run("resume", "shop")
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("explain", "shop")
		require.Contains(t, out, "rolled-back")
	})
	u.overrideShop()
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "verify") })

	out, err := u.try("salvage", "shop")
	require.ErrorContains(t, err, "exit status 3", out)
	require.Contains(t, out, "rolled-back")
}
