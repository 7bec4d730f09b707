package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

func TestMaintenanceMovesTheLeadAndCopiesNothing(t *testing.T) {
	t.Parallel()
	u := up(t, emptyFleet+"world: {volumes: local}\nmirror: all\nclusters: [{name: shop, layout: [z0r0, z0r1, z1r0]}]\n")
	look := func() access.Explanation { return report[access.Explanation](t, u, "explain", "shop") }
	leader := func() (at fleet.MachineID) {
		u.eventually(func(t *assert.CollectT) {
			for _, v := range report[access.Explanation](t, u, "explain", "shop").Volumes {
				if v.Leads {
					at = v.Machine
				}
			}
			require.NotEmpty(t, at)
		})
		return at
	}
	volumes := func() (all []fleet.VolumeID) {
		for _, m := range look().Record.Members {
			all = append(all, m.Volume)
		}
		return all
	}
	m, before := u.newMover(), volumes()
	m.hold(u.dialShop(""))
	for range 6 {
		m.write(u.dialShop(""), true, 3*writerRest)
	}
	u.requireExit(3, "shop would lose its quorum", "maintenance", "begin", "z0")
	u.requireExit(2, "no zone, rack or machine", "maintenance", "begin", "z9")
	begin := func(place, lasting string) {
		u.eventually(func(t *assert.CollectT) { // a report that is late is a reason to refuse
			out, err := u.try("maintenance", "begin", place, "--for", lasting)
			require.NoError(t, err, out)
		})
	}

	keeper := look().Record.Mirrors[0].Keeper
	begin(string(keeper), "30m")
	for _, mirror := range look().Record.Mirrors {
		require.False(t, mirror.Keeper == keeper && mirror.Awaited())
	}
	u.run("maintenance", "end", string(keeper))

	machine := leader()
	rack := string(machine[:4])
	begin(rack, "30m")
	require.NotEqual(t, machine, leader())
	u.requireExit(3, "only one place", "maintenance", "begin", "z2r1")
	u.run("sim", "kill", rack)
	time.Sleep(16 * time.Second) // a member that had crashed would have been given up by now
	require.Contains(t, u.run("status"), rack+" until")
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("status")
		require.Contains(t, out, rack+" is in maintenance, and every cluster is writable")
	})
	u.run("sim", "revive", rack)
	u.run("maintenance", "end", rack, "--wait", "150s")
	u.await(message.Healthy, 1)
	require.ElementsMatch(t, before, volumes())
	require.Contains(t, u.run("events"), "ended the maintenance of "+rack)

	// One that stays off is replaced when its time is up.
	begin(rack, "8s")
	u.run("sim", "kill", rack)
	u.eventually(func(t *assert.CollectT) {
		for _, member := range report[access.Explanation](t, u, "explain", "shop").Record.Members {
			require.NotEqual(t, machine, member.Machine)
		}
	})
	m.check(u.dialShop(""))
}
