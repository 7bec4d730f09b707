package operator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

func TestAnIncidentHoldsChoresBackForAWhile(t *testing.T) {
	var tracked troubles
	began, record := time.Now(), fleet.Cluster{UID: "uid", State: fleet.State{Phase: fleet.Open, Opened: 1}}
	weigh := func(after time.Duration, serving int) [2]bool {
		s := detect.Survey{Voters: 3, Serving: serving, Absent: 3 - serving, Silent: 3 - serving}
		calm, steady := tracked.weigh(began.Add(after), []*ledger.Record{{Cluster: record}}, nil, func(fleet.Cluster) detect.Survey { return s })
		return [2]bool{calm, steady}
	}
	require.Equal(t, [2]bool{true, true}, weigh(0, 3))
	require.Equal(t, [2]bool{true, false}, weigh(0, 2), "short of a voter")
	require.Equal(t, [2]bool{false, false}, weigh(time.Second, 1), "down")
	require.Equal(t, [2]bool{true, false}, weigh(2*time.Second, 3), "only just over")
	require.Equal(t, [2]bool{true, true}, weigh(time.Minute, 3))
	require.Equal(t, [2]bool{false, false}, weigh(time.Hour, 0))
	require.Equal(t, [2]bool{true, true}, weigh(time.Hour+incidentLimit, 0), "it can't be mended")

	tracked, record.Phase, record.Deleting = troubles{}, fleet.Closing, true
	require.Equal(t, [2]bool{true, true}, weigh(0, 0), "a deletion is no incident")
}

func TestBackupsAreSpreadOverTheirPeriod(t *testing.T) {
	const clusters, minutes = 6000, 60
	backups, now := Backups{Every: time.Hour}, time.Now()
	var perMinute [minutes]int
	for i := range clusters {
		name := fleet.ClusterName(fmt.Sprint("shop-", i))
		first := backups.nextSlot(name, now)
		perMinute[first.Sub(now)/time.Minute]++
		require.Equal(t, time.Hour, backups.nextSlot(name, first.Add(time.Minute)).Sub(first))
	}
	for _, n := range perMinute {
		require.InDelta(t, clusters/minutes, n, clusters/minutes/2)
	}
}

func TestAReplacementThatWaitsForRoomTakesNoTurn(t *testing.T) {
	c := fleet.Cluster{Spec: fleet.Spec{Members: 1}, State: fleet.State{Phase: fleet.Open, Members: []fleet.Member{
		{Role: fleet.Voter, Machine: "a", Evict: &fleet.Eviction{}}, {Role: fleet.Joining, Fresh: true},
	}}}
	host := plan.Machine{Machine: scheduling.Machine{Capacity: 2}}
	machines := map[fleet.MachineID]plan.Machine{"a": host, "b": host}
	require.True(t, takesATurn(c, 0, machines))
	host.Volumes = host.Capacity
	machines["b"] = host
	require.False(t, takesATurn(c, 0, machines))
	c.Members[1] = fleet.Member{Role: fleet.Learner, Machine: "b"}
	require.True(t, takesATurn(c, 0, machines), "it has the last place")
}

func TestReplacementsThatKeepFailingHoldUpOnlyRebalancing(t *testing.T) {
	c := fleet.Cluster{Spec: fleet.Spec{Members: 1}, State: fleet.State{Phase: fleet.Open, Members: []fleet.Member{{Role: fleet.Voter, Evict: &fleet.Eviction{}}}}}
	after := func(failures int) disturbances {
		c.Retired = slices.Repeat([]fleet.Retired{{Unwell: true, Unjoined: true}}, failures)
		free := disturbances{left: 1}
		free.count(c, 0, nil)
		require.False(t, free.forRebalancing())
		return free
	}
	require.Zero(t, after(3).left, "its next try comes at once")
	require.Equal(t, 1, after(4).left)
	c.Members = append(c.Members, fleet.Member{Role: fleet.Learner})
	require.Zero(t, after(4).left, "a try is under way")
}
