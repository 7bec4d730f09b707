package acceptance

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
)

// byZone returns shop's two members in z0, and the one in z1.
func (u user) byZone() (far []sim.Process, near sim.Process) {
	members := slices.DeleteFunc(report[[]sim.Process](u.t, u, "sim", "ps"), func(p sim.Process) bool { return p.Role != "member" })
	near = members[slices.IndexFunc(members, func(p sim.Process) bool { return strings.HasPrefix(p.Machine, "z1") })]
	return slices.DeleteFunc(members, func(p sim.Process) bool { return p.Machine == near.Machine }), near
}

func (u user) awaitOutcome(want fleet.Outcome) {
	u.eventually(func(c *assert.CollectT) {
		require.Equal(c, want, report[[]fleet.Override](c, u, "overrides")[0].Outcome)
	})
}

// The override waits for the store, with the survivor rewritten. One machine returns, so the majority needs the survivor's old log.
func TestAnOverrideThatWaitsToOpenGivesWayToAMajorityWithItsSurvivor(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, fmt.Sprintf("lease: 2s\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h}\nclusters: [{name: shop, mirror: none, layout: [z0, z0, z1]}]", store))
	u.await(message.Healthy, 1)
	u.put(u.etcd(), "early")
	far, near := u.byZone()
	u.run("pause", "shop", "--reason", "so that the survivor stays behind")
	u.run("sim", "kill", near.Machine, "--volumes", "unreachable")
	late := u.put(u.etcd(), "late")
	for _, m := range far {
		u.run("sim", "kill", m.Machine, "--volumes", "unreachable")
	}
	u.run("sim", "revive", near.Machine)
	u.run("resume", "shop")
	u.stopUploads(store)
	u.overrideShop()
	u.eventually(func(c *assert.CollectT) {
		require.Contains(c, u.run("explain", "shop"), "until the backup store has its record")
	})

	u.run("sim", "revive", far[0].Machine)
	u.eventually(func(c *assert.CollectT) {
		require.Equal(c, fleet.Open, report[access.Explanation](c, u, "explain", "shop").Record.Phase)
	})
	got, revision := u.contents("shop")
	require.Equal(t, map[string]string{"early": "value", "late": "value"}, got)
	require.Equal(t, late, revision, "the revision has not leapt")
	u.awaitOutcome(fleet.Lapsed)
	u.run("audit")
	u.eventually(func(c *assert.CollectT) {
		entries, err := os.ReadDir(near.DataDir)
		require.NoError(c, err)
		require.Len(c, entries, 1, "nothing of the override is left")
	})
}

func TestAnOverrideLapsesWhenMembersCommitUnderHungAgents(t *testing.T) {
	t.Parallel()
	u := up(t, "lease: 45s\nrebalance: false\nclusters: [{name: shop, mirror: none, layout: [z0, z0, z1]}]")
	u.await(message.Healthy, 1)
	u.put(u.etcd(), "early")
	far, _ := u.byZone()
	for _, m := range far {
		u.run("sim", "pause", m.Machine, "--volumes", "unreachable")
	}
	u.eventually(func(c *assert.CollectT) {
		u.mustRun(c, "override", "shop", "--plan", u.blockedPlan().ID, "--accept-data-loss", "--reason", "z0 seems gone")
	})
	for _, m := range far {
		require.NoError(t, syscall.Kill(m.PID, syscall.SIGCONT))
	}
	u.put(u.etcd(), "late")
	u.awaitOutcome(fleet.Lapsed)

	for _, m := range far {
		u.run("sim", "resume", m.Machine)
	}
	u.await(message.Healthy, 2)
	got, err := u.etcd().Get(t.Context(), "late", clientv3.WithCountOnly())
	require.NoError(t, err)
	require.EqualValues(t, 1, got.Count)
}
