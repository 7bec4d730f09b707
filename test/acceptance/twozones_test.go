package acceptance

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

const twoZones = `
lease: 3s
rebalance: false
clusters:
  - {name: shop, layout: [z0, z0, z1]}
  - {name: kept, layout: [z0, z1, z1]}
`

func TestTwoZonesWithNoStoreLoseTheirLedgerAndEveryCommandSaysSo(t *testing.T) {
	t.Parallel()
	const warning, down = "Zone z0 holds 2 of 3 operators", 25 * time.Second
	u := up(t, twoZones+"topology: {zones: 2}")
	require.Contains(t, u.run("status"), warning)
	f := report[api.Forecast](t, u, "whatif", "--lose", "z0,store")
	require.Equal(t, [][]fleet.ClusterName{{"shop"}, {"kept"}, {}, {}}, [][]fleet.ClusterName{f.Blocked, f.Shut, f.Recover, f.Degraded})

	store := filepath.Join(u.dir, "backups")
	require.NoError(t, os.Rename(store, store+".away"))
	killed := time.Now()
	u.run("sim", "kill", "z0")
	for _, command := range [][]string{{"status"}, {"ledger", "status"}} {
		u.eventually(func(t *assert.CollectT) {
			out, err := u.try(command...)
			require.Error(t, err)
			require.Contains(t, out, "quorum")
		})
	}
	u.run("sim", "kill", "op1") // so that no operator sees the outage through
	time.Sleep(down)
	revived := time.Now()
	u.run("sim", "revive", "all")
	u.eventually(func(t *assert.CollectT) {
		outages := report[[]review.Outage](t, u, "report")
		require.Len(t, outages, 2)
		for _, o := range outages {
			require.WithinRange(t, o.DownAt, killed.Add(-time.Second), revived.Add(-down/2), o.Cluster)
			require.True(t, o.UpAt.After(revived), o.Cluster)
		}
	})
}

func TestTwoZonesOutliveTheOneWithMostOperatorsAndThenTheOther(t *testing.T) {
	t.Parallel()
	u := up(t, twoZones+"topology: {zones: 2}")
	u.eventually(func(t *assert.CollectT) {
		f := report[api.Forecast](t, u, "whatif", "--lose", "z0")
		require.True(t, f.LedgerTakenOver)
		require.Equal(t, []fleet.ClusterName{"shop"}, f.Recover)
	})
	require.Contains(t, u.run("whatif", "--lose", "z1,store"), "WAITS FOR PLACES")
	client := u.etcd()
	u.run("sim", "kill", "z0")
	u.put(client, "after z0")
	u.run("sim", "revive", "z0")
	u.eventually(func(t *assert.CollectT) {
		f := report[api.Forecast](t, u, "whatif", "--lose", "z1")
		require.False(t, f.LedgerLost || f.LedgerTakenOver, "op0 and op2 have yet to rejoin")
		require.Empty(t, f.Blocked)
	})
	u.run("sim", "kill", "z1")
	u.put(client, "after z1")
}

func TestAThirdPlaceForAnOperatorKeepsTheLedger(t *testing.T) {
	t.Parallel()
	u := up(t, twoZones+"topology: {zones: 2, operatorZones: 3}")
	require.Nil(t, report[api.Status](t, u, "status").Concentration)
	require.Equal(t, []fleet.ClusterName{"shop"}, report[api.Forecast](t, u, "whatif", "--lose", "z0").Recover)
	u.run("sim", "kill", "z0")
	u.put(u.etcd(), "after")
}
