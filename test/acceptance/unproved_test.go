package acceptance

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/api"
)

// Three voters of five run. Only the backup store can show that no override has opened on the other two.
func TestAnUnprovedClusterIsBlockedOnlyOnceItShutsAndGoesOnWhenTheStoreIsRead(t *testing.T) {
	t.Parallel()
	u := up(t, "lease: 12s\nrebalance: false\nclusters: [{name: shop, members: 5, mirror: none}]")
	client, store := u.etcd(), filepath.Join(u.dir, "backups")
	u.put(client, "before")
	u.eventually(func(t *assert.CollectT) {
		copies, _ := filepath.Glob(filepath.Join(store, "shop", "*.record")) // the pattern is valid
		require.NotEmpty(t, copies)
	})
	members := slices.DeleteFunc(report[[]sim.Process](t, u, "sim", "ps"), func(p sim.Process) bool { return p.Role != "member" })
	u.run("sim", "kill", "op0")
	require.NoError(t, os.RemoveAll(filepath.Join(u.dir, "operators", "op0", "ledger.held"))) // or it would take the ledger over
	u.run("sim", "kill", "op1", "--volumes", "lose")
	u.run("sim", "kill", "op2", "--volumes", "lose")
	for _, m := range members[:2] {
		u.run("sim", "kill", m.Machine, "--volumes", "unreachable")
	}
	require.NoError(t, os.Rename(store, store+".away"))
	u.run("sim", "revive", "op0")
	u.run("sim", "revive", "op1")
	u.run("sim", "revive", "op2")
	u.eventually(func(t *assert.CollectT) {
		out, err := u.try("ledger", "rebuild", "--accept-data-loss", "--reason", "its disks died")
		require.NoError(t, err, out)
	})

	state := func() (state message.State) {
		u.eventually(func(t *assert.CollectT) { state = report[[]message.Summary](t, u, "list")[0].State })
		return state
	}
	for deadline := time.Now().Add(patience); state() != message.Blocked; time.Sleep(pollEvery) {
		require.True(t, time.Now().Before(deadline), "an unproved cluster must shut")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := client.Put(ctx, "while blocked", "")
	require.Error(t, err)

	require.NoError(t, os.Rename(store+".away", store))
	u.put(client, "after")
	u.eventually(func(t *assert.CollectT) { require.Empty(t, report[api.Status](t, u, "status").Unproved) })
}
