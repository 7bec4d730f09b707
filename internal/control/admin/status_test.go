package admin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// twelveMachines has two zones of three racks of two machines, silent where a prefix matches.
func twelveMachines(silent ...string) (all []api.MachineView) {
	for i := range 12 {
		id := fmt.Sprintf("z%dr%dm%d", i/6, i/2%3, i%2)
		m := api.MachineView{ID: fleet.MachineID(id), Zone: fleet.Zone(id[:2]), Rack: fleet.Rack(id[:4]), Capacity: 10, Volumes: 4}
		for _, prefix := range silent {
			m.Silent = m.Silent || strings.HasPrefix(id, prefix)
		}
		all = append(all, m)
	}
	return all
}

func viewOf(states map[message.State]int, silent ...string) api.Overview {
	view := api.Overview{Operator: "op1", Operators: []fleet.OperatorID{"op1"}, Machines: twelveMachines(silent...)}
	for state, n := range states {
		for i := range n {
			view.Clusters = append(view.Clusters, message.Summary{Name: fleet.ClusterName(fmt.Sprint(state, i)), State: state})
		}
	}
	return view
}

func statusOf(view api.Overview, settings fleet.Settings, records ...fleet.Cluster) api.Status {
	return summarize(view, records, settings, progress{}.after(view, noon), noon)
}

func TestCountsAddUpEvenWithAStateFromANewerOperator(t *testing.T) {
	view := viewOf(map[message.State]int{message.Healthy: 1, message.Degraded: 2, message.Recovering: 4, message.Blocked: 8, message.Creating: 16, message.Unknown: 32, "Novel": 64})
	require.Equal(t, api.Counts{Clusters: 127, Writable: 3, Healthy: 1, Degraded: 2, Recovering: 4, Blocked: 8, Creating: 16, Unknown: 96}, statusOf(view, fleet.Settings{}).Counts)
}

func TestTheCauseNamesTheWidestSilentPlaces(t *testing.T) {
	for want, silent := range map[string][]string{
		"zone z0 is silent (6 of 12 machines)":                             {"z0"},
		"zone z1, rack z0r2, machine z0r0m1 are silent (9 of 12 machines)": {"z0r0m1", "z0r2", "z1"},
		"all 12 machines are silent, or op1 is cut off from them":          {"z"},
		"members or their volumes failed, and every machine answers now":   nil,
	} {
		require.Equal(t, want, statusOf(viewOf(map[message.State]int{message.Recovering: 1}, silent...), fleet.Settings{}).Incident.Cause)
	}
}

func TestAnIncidentLastsUntilFullSize(t *testing.T) {
	p := progress{}.after(viewOf(map[message.State]int{message.Degraded: 9}), noon)
	require.Zero(t, p.since, "a cluster that is growing is no incident")
	p = p.after(viewOf(map[message.State]int{message.Recovering: 9}), noon.Add(time.Second))
	p = p.after(viewOf(map[message.State]int{message.Degraded: 9}), noon.Add(time.Minute))
	require.Equal(t, noon.Add(time.Second), p.since)
	require.Equal(t, 9, p.peak)
	p = p.after(viewOf(map[message.State]int{message.Healthy: 9}, "z0"), noon.Add(time.Hour))
	require.Zero(t, p.since)
	require.Zero(t, p.peak)
}

func TestTimeLeftIsExtrapolatedOnlyFromRecentProgress(t *testing.T) {
	var p progress
	leftAt := func(second, recovering int) time.Duration {
		now := noon.Add(time.Duration(second) * time.Second)
		p = p.after(viewOf(map[message.State]int{message.Recovering: recovering}), now)
		return p.timeLeft(now, func(n api.Counts) int { return n.Recovering })
	}
	require.Zero(t, leftAt(0, 0))
	require.Zero(t, leftAt(1, 100))
	require.Zero(t, leftAt(6, 80), "one drop gives no rate")
	require.Equal(t, 15*time.Second, leftAt(11, 60))
	require.Equal(t, 10*time.Second, leftAt(12, 50))
	require.Zero(t, leftAt(60, 50), "it has stalled")
}

func TestTheTimelineIsBounded(t *testing.T) {
	var p progress
	for i := range 2 * maxSamples {
		p = p.after(viewOf(map[message.State]int{message.Healthy: i % 2}), noon.Add(time.Duration(i)*time.Second))
	}
	require.Len(t, p.samples, maxSamples)
}

func TestWhatLimitsProgress(t *testing.T) {
	limitOf := func(view api.Overview, settings fleet.Settings, records ...fleet.Cluster) string {
		return statusOf(view, settings, records...).Incident.Limit
	}
	view, pause := viewOf(map[message.State]int{message.Recovering: 1}, "z0"), &fleet.Pause{Until: noon.Add(time.Second)}
	require.Contains(t, limitOf(view, fleet.Settings{Pause: &fleet.Pause{Until: noon}}), "nothing is queued", "that pause has expired")
	require.Equal(t, "the fleet is paused", limitOf(view, fleet.Settings{Pause: pause}))
	require.Contains(t, limitOf(view, fleet.Settings{}, fleet.Cluster{Spec: fleet.Spec{Name: "Recovering0"}, State: fleet.State{Pause: pause}}), "is paused")
	require.Contains(t, limitOf(view, fleet.Settings{}, fleet.Cluster{State: fleet.State{Override: new(fleet.Override)}}), "the overrides")
	view.Waiting = map[string]int{"attach": 30, "start": 4}
	require.Equal(t, "the queue for attach (30 waiting)", limitOf(view, fleet.Settings{}))
	for i := range view.Machines {
		view.Machines[i].Capacity = 4
	}
	require.Contains(t, limitOf(view, fleet.Settings{}), "no live machine has room")
	require.Contains(t, limitOf(viewOf(map[message.State]int{message.Blocked: 1}), fleet.Settings{}), "missing evidence")
}

func clusterOn(name fleet.ClusterName, machines ...fleet.MachineID) fleet.Cluster {
	c := fleet.Cluster{Spec: fleet.Spec{Name: name}, State: fleet.State{Opened: 1}}
	for i, machine := range machines {
		c.Members = append(c.Members, fleet.Member{Volume: fleet.NewVolumeID(name, uint32(i)), Role: fleet.Voter, Machine: machine})
	}
	return c
}

func TestUnblockersCountOnlyPlacesThatAreEnoughAlone(t *testing.T) {
	blocked := func(name fleet.ClusterName, need int, machines ...fleet.MachineID) fleet.Cluster {
		c := clusterOn(name, machines...)
		c.Blocked = &fleet.Block{Need: need}
		for _, m := range c.Members {
			c.Blocked.Missing = append(c.Blocked.Missing, m.Volume)
		}
		return c
	}
	require.Equal(t, []api.Unblocker{
		{Place: "z0", Unblocks: 3, Volumes: []fleet.VolumeID{"a.0", "b.0", "c.0", "c.1"}},
		{Place: "z0r0m0", Unblocks: 2, Volumes: []fleet.VolumeID{"a.0", "b.0"}},
		{Place: "z1r0m0", Unblocks: 1, Volumes: []fleet.VolumeID{"a.1"}},
	}, unblockers([]fleet.Cluster{
		blocked("a", 1, "z0r0m0", "z1r0m0"), blocked("b", 1, "z0r0m0"), blocked("c", 2, "z0r0m0", "z0r1m0"), blocked("d", 2, "z0r0m0", "z1r0m0"),
	}, twelveMachines()))
}

func TestWhatIfAZoneIsLost(t *testing.T) {
	records := []fleet.Cluster{
		clusterOn("away", "z1r0m0", "z1r1m0", "z1r2m0"), clusterOn("one", "z0r0m0", "z1r1m0", "z1r2m0"),
		clusterOn("two", "z0r0m0", "z0r1m0", "z1r2m0"), clusterOn("zonal", "z0r0m0", "z0r1m0", "z1r2m0"),
	}
	var volumes []scheduling.Volume
	for _, c := range records {
		for _, m := range c.Members {
			v := scheduling.Volume{ID: m.Volume, Machine: m.Machine, Status: scheduling.Available}
			if c.Spec.Name == "zonal" {
				v.Zone = fleet.Zone(m.Machine[:2])
			}
			volumes = append(volumes, v)
		}
	}
	type names = []fleet.ClusterName
	f, err := foresee(api.WhatIfRequest{Lose: []string{"z0"}}, records, viewOf(nil), nil, ledger.Layout{}, volumes, []fleet.MachineID{"z1r0m1"}, nil)
	require.NoError(t, err)
	require.Equal(t, api.Forecast{Machines: 6, Unaffected: 1, Degraded: names{"one"}, Recover: names{"two"}, Blocked: names{"zonal"}, Shut: names{}, WardensLost: true, RoomNeeded: 5, Room: 30}, f)

	f, err = foresee(api.WhatIfRequest{Lose: []string{"z0"}, WithVolumes: true}, records, viewOf(nil), nil, ledger.Layout{}, volumes, nil, nil)
	require.NoError(t, err)
	require.Equal(t, names{"two", "zonal"}, f.Blocked)

	f, err = foresee(api.WhatIfRequest{Lose: []string{"z0r0"}}, records, viewOf(nil, "z0r1"), nil, ledger.Layout{}, volumes, nil, nil)
	require.NoError(t, err)
	require.Equal(t, names{"two", "zonal"}, f.Recover, "the silent rack counts, and the zone lives")

	_, err = foresee(api.WhatIfRequest{Lose: []string{"z0", "z9"}}, records, viewOf(nil), nil, ledger.Layout{}, volumes, nil, nil)
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err))

	view := viewOf(nil)
	view.Operators = []fleet.OperatorID{"op0", "op1", "op2"}
	lose := func(zones fleet.OperatorZones, places ...string) api.Forecast {
		f, err := foresee(api.WhatIfRequest{Lose: places}, records, view, zones, ledger.Layout{Voters: []fleet.OperatorID{"op0", "op1", "op2"}}, volumes, nil, nil)
		require.NoError(t, err)
		return f
	}
	inTwo, inThree := fleet.OperatorZones{"op0": "z0", "op1": "z1", "op2": "z0"}, fleet.OperatorZones{"op0": "z0", "op1": "z1", "op2": "z2"}
	require.Equal(t, api.Forecast{
		Machines: 6, Unaffected: 1, Degraded: names{}, Recover: names{}, Blocked: names{"two", "zonal"}, Shut: names{"one"}, RoomNeeded: 5, Room: 36,
		OperatorsLost: []fleet.OperatorID{"op0", "op2"}, LedgerLost: true, WardensLost: true, Concentration: &fleet.Concentration{Zone: "z0", Operators: 2, Of: 3},
	}, lose(inTwo, "z0"))
	view.Wardens = api.WardensView{Named: 3, Quorum: 2, Ready: []fleet.MachineID{"z0r0m0", "z1r1m0", "z1r2m0"}}
	require.Equal(t, names{"one"}, lose(inTwo, "z0").Degraded, "most wardens are left")
	require.Equal(t, names{"away"}, lose(inTwo, "z0", "z1r1").Shut)
	require.False(t, lose(inTwo, "z1").LedgerLost)
	require.Equal(t, names{"two"}, lose(inThree, "z0").Recover)
	require.Nil(t, lose(inThree, "z2").Concentration, "a zone may have only an operator")
	require.True(t, lose(inThree, "z0", "op2").LedgerLost)
	view.Operators = view.Operators[:2]
	require.True(t, lose(inThree, "z0").LedgerLost, "an operator that is down now counts")
	view.Sidelined = []fleet.OperatorID{"op2"}
	require.Equal(t, []fleet.OperatorID{"op0"}, lose(inThree, "z0").OperatorsLost, "one in a sick zone does not")
}

func BenchmarkStatusOf4000Clusters(b *testing.B) {
	view := viewOf(map[message.State]int{message.Healthy: 3400, message.Blocked: 600}, "z0")
	var records []fleet.Cluster
	for _, c := range view.Clusters {
		record := clusterOn(c.Name, "z0r0m0", "z0r1m0", "z1r2m0")
		record.Blocked = &fleet.Block{Need: 1, Missing: []fleet.VolumeID{record.Members[0].Volume, record.Members[1].Volume}}
		records = append(records, record)
	}
	for b.Loop() {
		statusOf(view, fleet.Settings{}, records...)
	}
}

func TestRoomBesideAClustersOwnMemberIsNoRoom(t *testing.T) {
	view := api.Overview{Operators: viewOf(nil).Operators, Machines: twelveMachines()[:3]}
	view.Machines[1].Silent, view.Machines[2].Silent = true, true
	c := clusterOn("a", view.Machines[0].ID, view.Machines[1].ID, view.Machines[2].ID)
	c.Spec.Members, c.Override = 3, &fleet.Override{Block: fleet.Block{Source: c.Members[0].Volume}}
	var past timeline
	limitIn := func(state message.State) string {
		view.Clusters = []message.Summary{{Name: "a", State: state}}
		return summarize(view, []fleet.Cluster{c}, fleet.Settings{}, past.add(view, time.Now()), time.Now()).Incident.Limit
	}
	require.Contains(t, limitIn(message.Recovering), "no live machine has room")
	view.Machines[1].Silent = false
	require.Contains(t, limitIn(message.Recovering), "the overrides")
	c.Override = nil
	require.Contains(t, limitIn(message.Degraded), "no live machine has room")
	view.Machines[2].Silent = false
	require.Contains(t, limitIn(message.Degraded), "the steps under way")
}

func TestTimeLeftLeavesOutPausedClusters(t *testing.T) {
	var p progress
	var view api.Overview
	for i, recovering := range []int{9, 5, 1} {
		view = viewOf(map[message.State]int{message.Recovering: recovering})
		p = p.after(view, noon.Add(time.Duration(i)*5*time.Second))
	}
	now := noon.Add(10 * time.Second)
	require.NotZero(t, summarize(view, nil, fleet.Settings{}, p, now).Incident.FullSizeIn)
	paused := fleet.Cluster{Spec: fleet.Spec{Name: "Recovering0"}, State: fleet.State{Pause: &fleet.Pause{Until: now.Add(time.Hour)}}}
	incident := summarize(view, []fleet.Cluster{paused}, fleet.Settings{}, p, now).Incident
	require.Zero(t, incident.WritableIn+incident.FullSizeIn)
}

func TestTheCauseNamesAStandbyThatKeepsItsSourceShut(t *testing.T) {
	for fate, want := range map[fleet.StandbyFate]string{fleet.StandbyPromoted: "have taken", fleet.StandbyFollows: "wait to hear"} {
		s := api.Status{Counts: api.Counts{Clusters: 1, Blocked: 1}, Blocked: []api.BlockedGroup{{Cause: fate.Cause()}}}
		require.Contains(t, cause(s), want)
	}
}
