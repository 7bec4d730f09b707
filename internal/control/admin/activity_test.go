package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

func TestTheTimeLeftCountsBytes(t *testing.T) {
	const mib = 1 << 20
	estimate := func(byClusters time.Duration, fill func(*copyingLeft)) time.Duration {
		var left copyingLeft
		fill(&left)
		incident := api.Incident{FullSizeIn: byClusters}
		left.correct(&incident, api.Counts{Degraded: 2})
		return incident.FullSizeIn
	}
	slow := []client.Copy{{BytesPerSecond: 3 * mib, SecondsLeft: 60}}
	require.Equal(t, time.Minute, estimate(2*time.Second, func(l *copyingLeft) { l.add(180*mib, slow) }), "the small ones were quick")
	require.Equal(t, 2*time.Minute, estimate(0, func(l *copyingLeft) { l.add(180*mib, slow); l.add(180*mib, nil) }), "one waits for its turn")
	require.Equal(t, time.Minute, estimate(0, func(l *copyingLeft) {
		l.add(180*mib, slow)
		l.add(100*mib, []client.Copy{{BytesPerSecond: 100 * mib, SecondsLeft: 1}})
	}), "a quick copy does not speed a slow one up")
	require.Zero(t, estimate(2*time.Second, func(l *copyingLeft) { l.add(240*mib, nil) }), "nothing shows its rate yet")
	require.Equal(t, 9*time.Second, estimate(9*time.Second, func(l *copyingLeft) { l.add(mib, nil) }))
}

func TestAWaitIsToldFromWork(t *testing.T) {
	view := api.Overview{Machines: []api.MachineView{{ID: "off", Silent: true}}, Clusters: []message.Summary{{Name: "shop", State: message.Degraded}}}
	shop := fleet.NewCluster("u", fleet.Spec{Name: "shop", Members: 3})
	shop.Members = []fleet.Member{{Role: fleet.Voter}, {Role: fleet.Voter}, {Role: fleet.Voter, Machine: "off"}}
	require.Contains(t, limitWithNoQueue(api.Status{}, view, []fleet.Cluster{shop}), "the wait for silent machines")
	shop.Members = append(shop.Members, fleet.Member{})
	require.Equal(t, nothingQueued, limitWithNoQueue(api.Status{}, view, []fleet.Cluster{shop}))
	require.Equal(t, "the copying of databases", limitWithNoQueue(api.Status{Copies: make([]client.Copy, 1)}, view, []fleet.Cluster{shop}))
}
