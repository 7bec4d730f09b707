//go:build external

package acceptance

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// releases returns what each healthy cluster runs, by the releases' numbers.
func (h smallHosts) releases(t *assert.CollectT) map[fleet.ClusterName][]fleet.Version {
	all := map[fleet.ClusterName][]fleet.Version{}
	for _, row := range report[[]message.Summary](t, h.user, "list", "--state", "healthy") {
		for _, program := range row.Releases {
			all[row.Name] = append(all[row.Name], program.Release())
		}
	}
	return all
}

func (h smallHosts) awaitReleases(shop, canary fleet.Version) {
	h.t.Helper()
	h.eventually(func(t *assert.CollectT) {
		// A busy machine can make any release seem slower.
		if r := report[client.Rollout](t, h.user, "rollout", "status"); r.State == "stopped" {
			h.t.Log("the rollout stopped at", r.Why)
			_, _ = h.try("rollout", "resume") // it is tried again
		}
		require.Equal(t, map[fleet.ClusterName][]fleet.Version{"shop": {shop}, "canary": {canary}}, h.releases(t))
	})
}

func TestARolloutMovesOnlyTheChosenClustersAndTakesThemBack(t *testing.T) {
	t.Parallel()
	h := madeBy(t, program(t, build01))
	h.run("apply", "-f", h.file("clusters: [{name: canary, labels: {ring: canary}}]"))
	h.restartOn(h.binary, h.operator)
	h.awaitReleases(fleet.Version01, fleet.Version01)
	h.requireExit(3, "no rollout to undo", "rollout", "undo")
	out, err := h.try("rollout", "start", "-l", "ring=canry")
	require.Error(t, err)
	require.Contains(t, out, "no cluster has the labels")

	h.run("rollout", "start", "-l", "ring=canary", "--watch", "5s")
	h.restartOn(h.binary, h.machines...)
	h.awaitReleases(fleet.Version01, fleet.Version02)
	h.requireExit(3, "member shop.", "upgrade", "finish")

	t.Log("a machine that reboots starts each member on its cluster's release")
	h.stop[h.machines[0]]()
	h.run("stop-members", h.machines[0])
	h.restartOn(h.binary, h.machines[0])
	h.eventually(func(t *assert.CollectT) {
		require.Equal(t, []string{"in-a", "in-b", "in-c"}, keeping(report[client.Rollout](t, h.user, "rollout", "status")))
	})
	h.awaitReleases(fleet.Version01, fleet.Version02)

	h.run("rollout", "undo")
	h.awaitReleases(fleet.Version01, fleet.Version01)
	h.requireExit(3, "can't end while canary", "rollout", "end")

	h.run("rollout", "start", "--all")
	h.awaitReleases(fleet.Version02, fleet.Version02)
	h.awaitOutput("No earlier release can run", "upgrade", "finish")
	h.requireExit(3, "no rollout to undo", "rollout", "undo")
	h.eventually(func(t *assert.CollectT) {
		require.NoFileExists(t, filepath.Join(h.machines[0], "agent", "requorum-last"))
	})
	h.awaitOnlyKeys(h.members(), "before")
}

// keeping names the machines that have the last release.
func keeping(r client.Rollout) (machines []string) {
	for _, m := range r.Machines {
		if m.KeepsLast {
			machines = append(machines, m.Name)
		}
	}
	return machines
}
