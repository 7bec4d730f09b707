package acceptance

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

// The other tests of overrides have no mirror. With one, it takes the keeper's loss too to block a cluster.
func TestAnOverrideOfAMirroredClusterLapsesOnceAndIsThenCarriedOut(t *testing.T) {
	t.Parallel()
	u := up(t, shopFleet)
	etcdctl := u.etcdctl()
	loseZoneAndKeeper := func(fault string) (keeper string) {
		u.eventually(func(t *assert.CollectT) {
			record := report[access.Explanation](t, u, "explain", "shop").Record
			require.Len(t, record.Mirrors, 1)
			require.Len(t, record.InForce(record.Generation), 1)
			keeper = string(record.Mirrors[0].Keeper)
		})
		u.run("sim", fault, "z0", "--volumes", "unreachable")
		u.run("sim", fault, keeper, "--volumes", "unreachable")
		return keeper
	}
	override := func() {
		u.eventually(func(t *assert.CollectT) {
			u.mustRun(t, "override", "shop", "--plan", report[shownPlan](t, u, "plan", "shop").ID, "--accept-data-loss", "--reason", "both are gone")
		})
	}
	outcomes := func(t require.TestingT) (all []fleet.Outcome) {
		for _, o := range report[[]fleet.Override](t, u, "overrides") {
			all = append(all, o.Outcome)
		}
		return all
	}

	u.run("pause", "shop", "--reason", "so that no recovery begins between the two faults")
	keeper := loseZoneAndKeeper("pause")
	override()
	u.run("sim", "resume", keeper)
	u.run("sim", "resume", "z0")
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, []fleet.Outcome{fleet.Lapsed}, outcomes(t))
		require.NoError(t, etcdctl("put", "kept", "yes").Run())
		u.mustRun(t, "verify") // so the survivor has it
	})

	loseZoneAndKeeper("kill")
	u.run("resume", "shop")
	u.await(message.Blocked, 1)
	override()
	u.await(message.Healthy, 2)
	require.ElementsMatch(t, []fleet.Outcome{fleet.Lapsed, fleet.CarriedOut}, outcomes(t))
	require.Equal(t, "kept\nyes\n", must(t, etcdctl("get", "kept")))
	u.run("verify")
	u.run("audit")
}
