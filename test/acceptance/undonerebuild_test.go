package acceptance

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/access"
)

// A write reaches two voters and their mirrors, and the power fails. It takes the ledger and one of the two volumes, and
// the other undoes the write. If a later save has told a mirror that the write was committed, the rebuild blocks the cluster.
func TestARebuildOfTheLedgerKeepsAWriteThatOnlyMirrorsHave(t *testing.T) {
	t.Parallel()
	u, _ := mirroredShop(t)
	u.eventually(func(c *assert.CollectT) {
		record := report[access.Explanation](c, u, "explain", "shop").Record
		require.Len(c, record.InForce(record.Generation), 3)
		for _, m := range record.Members {
			require.False(c, slices.ContainsFunc(record.Mirrors, func(on fleet.Mirror) bool { return on.Keeper == m.Machine }))
		}
	})
	client, dir := u.etcd(), layout.Dir(u.dir)
	members := slices.DeleteFunc(report[[]sim.Process](t, u, "sim", "ps"), func(p sim.Process) bool { return p.Role != "member" })
	lost, undone, behind := members[0], members[1], members[2]
	for _, operator := range []fleet.OperatorID{"op0", "op1", "op2"} {
		u.run("sim", "kill", string(operator))
		require.NoError(t, os.RemoveAll(filepath.Join(dir.Operator(operator), "ledger")))
	}
	u.run("sim", "kill", behind.Machine)
	u.put(client, "before")
	old := filepath.Join(t.TempDir(), "old")
	require.NoError(t, syscall.Kill(undone.PID, syscall.SIGSTOP))
	require.NoError(t, os.CopyFS(old, os.DirFS(undone.DataDir)))
	require.NoError(t, syscall.Kill(undone.PID, syscall.SIGCONT))
	u.put(client, "last")
	u.run("sim", "kill", undone.Machine)
	u.run("sim", "kill", lost.Machine, "--volumes", "lose")
	require.NoError(t, os.RemoveAll(filepath.Join(dir.Machine(fleet.MachineID(undone.Machine)).State(), "promises"))) // they are not synced
	require.NoError(t, os.RemoveAll(undone.DataDir))
	require.NoError(t, os.CopyFS(undone.DataDir, os.DirFS(old)))

	u.run("sim", "revive", "all")
	u.eventually(func(c *assert.CollectT) {
		out, err := u.try("ledger", "rebuild", "--accept-data-loss", "--reason", "its disks died")
		require.NoError(c, err, out)
	})
	var record fleet.Cluster
	u.eventually(func(c *assert.CollectT) {
		record = report[access.Explanation](c, u, "explain", "shop").Record
		require.True(c, record.Blocked != nil && record.Hold != nil || record.Phase == fleet.Open && record.IsVerified())
	})
	if record.Hold == nil {
		got, _ := u.contents("shop")
		require.Contains(t, got, "last")
	}
}
