package acceptance

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// pauseAgents returns what resumes them. Their members run on.
func (u user) pauseAgents(machines ...fleet.MachineID) (resume func()) {
	agents := slices.DeleteFunc(report[[]sim.Process](u.t, u, "sim", "ps"), func(p sim.Process) bool {
		return p.Role != "agent" || !slices.Contains(machines, fleet.MachineID(p.Machine))
	})
	require.Len(u.t, agents, len(machines))
	signal := func(s syscall.Signal) {
		for _, p := range agents {
			require.NoError(u.t, syscall.Kill(p.PID, s))
		}
	}
	signal(syscall.SIGSTOP)
	return func() { signal(syscall.SIGCONT) }
}

func TestTheArchiveGoesOnWithItsTimesWhileTheLeadersAgentIsDown(t *testing.T) {
	t.Parallel()
	u := up(t, "rebalance: false\nbackups: {every: 720h}\nclusters: [{name: shop}]\n")
	shop := u.client("shop")
	var leader, followers []fleet.MachineID
	u.eventually(func(c *assert.CollectT) {
		leader, followers = nil, nil
		for _, v := range report[access.Explanation](c, u, "explain", "shop").Volumes {
			if v.Leads {
				leader = append(leader, v.Machine)
			} else {
				followers = append(followers, v.Machine)
			}
		}
		require.Len(c, leader, 1)
	})
	put := func(key string) {
		u.eventually(func(c *assert.CollectT) {
			_, err := shop.Put(t.Context(), key, "value")
			require.NoError(c, err)
		})
	}
	u.run("pause", "shop", "--reason", "so that no member is replaced")
	resumeLeader := u.pauseAgents(leader...)
	defer resumeLeader()
	for i := range 5 {
		put(fmt.Sprint("before", i))
	}
	want, _ := u.contents("shop")
	time.Sleep(20 * time.Millisecond) // entries that are closer than that may share a time
	between := time.Now()
	put("after")
	_, revision := u.contents("shop")
	u.eventually(func(c *assert.CollectT) {
		require.Equal(c, revision, report[struct{ NewestRevision int64 }](c, u, "backups", "shop").NewestRevision)
	})

	resumeFollowers := u.pauseAgents(followers...)
	u.eventually(func(c *assert.CollectT) {
		require.Equal(c, []fleet.ClusterName{"shop"}, report[api.Status](c, u, "status").Unarchived)
	})
	resumeFollowers()
	resumeLeader()
	u.run("restore", "shop", "--to-time", between.Format(time.RFC3339Nano), "--as", "timed")
	got, _ := u.contentsNow("timed")
	require.Equal(t, want, got)
}
