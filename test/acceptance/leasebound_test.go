package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/access"
)

// The store's copy of the record, and the only backup, are from before the lease.
func TestTheBoundOnLeasesOutlivesTheLedgerAndEveryVolume(t *testing.T) {
	t.Parallel()
	u := up(t, fmt.Sprintf("lease: 2s\nmirror: none\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop}]", t.TempDir()))
	etcd := u.etcd()
	u.put(etcd, "first")
	u.run("backup", "shop")
	u.hold(etcd, "lock", time.Hour)
	members := report[access.Explanation](t, u, "explain", "shop").Record.Members
	operators := []fleet.OperatorID{"op0", "op1", "op2"}
	for _, operator := range operators {
		u.run("sim", "kill", string(operator))
		require.NoError(t, os.RemoveAll(filepath.Join(layout.Dir(u.dir).Operator(operator), "ledger")))
	}
	for _, m := range members {
		u.run("sim", "kill", string(m.Machine), "--volumes", "lose")
	}
	u.run("sim", "revive", "all")
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "ledger", "rebuild", "--accept-data-loss", "--reason", "its disks died")
	})
	u.eventually(func(t *assert.CollectT) { require.EqualValues(t, 3960, u.blockedPlan().Leases.Wait) })
	u.overrideShop()
	u.refusesLeases(etcd, time.Hour)
}

func TestAClusterThatIsMadeFromABackupKnowsItsLongestLease(t *testing.T) {
	t.Parallel()
	u := up(t, "rebalance: false\nclusters: [{name: shop}]")
	_, point := u.hold(u.etcd(), "key", 10*time.Minute)
	u.run("restore", "shop", "--to-revision", fmt.Sprint(point), "--as", "copy")
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, fleet.LeaseBound{Longest: 10 * time.Minute, Known: true}, report[access.Explanation](t, u, "explain", "copy").Record.LeaseBound)
	})
}
