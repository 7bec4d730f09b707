package acceptance

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

func TestAPauseOfTheFleetHidesNeitherItselfNorABlockedCluster(t *testing.T) {
	t.Parallel()
	began := time.Now()
	u := up(t, unmirroredShop)
	u.run("pause", "shop", "--for", "1ms", "--reason", "an earlier job")
	u.run("pause", "--fleet", "--reason", "firmware")
	u.eventually(func(t *assert.CollectT) {
		require.Contains(t, report[struct{ Conclusion string }](t, u, "plan", "shop").Conclusion, "firmware")
	})

	u.run("sim", "kill", "z0", "--volumes", "unreachable")
	u.await(message.Blocked, 1)
	u.eventually(func(t *assert.CollectT) { require.Len(t, report[[]shownPlan](t, u, "plan", "--blocked"), 1) })
	outages := report[[]review.Outage](t, u, "report")
	require.Len(t, outages, 1)
	require.WithinRange(t, outages[0].DownAt, began, time.Now())
	u.run("sim", "revive", "z0")
	u.await(message.Recovering, 1)
	require.Equal(t, outages, report[[]review.Outage](t, u, "report"), "it is still down, though no longer blocked")
	require.Contains(t, u.run("delete", "shop", "--destroy-data", "--no-backup"), "resume --fleet")
}

func TestAPausedClusterWithAQuorumOutlivesItsKeepers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		file    string
		mirrors int
	}{
		"every voter is mirrored": {"mirror: all\nclusters: [{name: shop, layout: [z0, z1, z2]}]\n", 3},
		"two zones":               {"topology: {zones: 2, operatorZones: 3}\nclusters: [{name: shop, layout: [z0, z0, z1]}]\n", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := up(t, "rebalance: false\n"+c.file)
			etcdctl := u.etcdctl()
			var before fleet.Cluster
			u.eventually(func(t *assert.CollectT) {
				before = report[access.Explanation](t, u, "explain", "shop").Record
				require.Len(t, before.Mirrors, c.mirrors)
				require.Len(t, before.InForce(before.Generation), c.mirrors)
			})
			u.run("pause", "--fleet", "--reason", "firmware")

			zone, _, _ := strings.Cut(string(before.Mirrors[0].Keeper), "r")
			u.run("sim", "kill", zone, "--volumes", "unreachable")
			u.eventually(func(t *assert.CollectT) { require.NoError(t, etcdctl("put", "kept", "yes").Run()) })

			after := report[access.Explanation](t, u, "explain", "shop").Record
			require.Equal(t, before.Generation, after.Generation)
			require.Len(t, after.Members, 3, "nothing is repaired")
			for _, mirror := range after.Mirrors {
				require.NotNil(t, before.Mirror(mirror.ID), "no mirror is made")
			}
		})
	}
}
