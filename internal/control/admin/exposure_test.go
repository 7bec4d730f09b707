package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

// mirroredOn gives a cluster's first voter a mirror that begins after an entry.
func mirroredOn(c fleet.Cluster, keeper fleet.MachineID, state fleet.MirrorState, from fleet.Index) fleet.Cluster {
	c.Phase = fleet.Open
	c.Mirrors = []fleet.Mirror{{ID: "m", Of: c.Identity(c.Members[0]), Keeper: keeper, State: state, From: from}}
	return c
}

func twoInZ0(name fleet.ClusterName) fleet.Cluster {
	c := clusterOn(name, "z0r0m0", "z0r1m0", "z1r0m0")
	c.Phase, c.Generation, c.Opened = fleet.Open, 1, 1
	for i := range c.Members {
		c.Members[i].ID = fleet.NewMemberID(1, uint32(i+1))
	}
	return c
}

func floorsAt100(fleet.ClusterUID) fleet.Floors {
	return fleet.Floors{fleet.NewMemberID(1, 3).FloorKey(1): {Commit: fleet.Position{Index: 100}}}
}

func TestAClusterIsExposedUntilAMirrorCoversIt(t *testing.T) {
	c, oneRack := twoInZ0("a"), twoInZ0("a")
	oneRack.Members[1].Machine = "z0r0m1"
	for name, tc := range map[string]struct {
		cluster fleet.Cluster
		silent  []string
		want    []string
	}{
		"no mirror":               {c, nil, []string{"zone z0"}},
		"only the narrowest":      {oneRack, nil, []string{"rack z0r0"}},
		"covered":                 {mirroredOn(c, "z1r1m0", fleet.InForce, 100), nil, nil},
		"still attaching":         {mirroredOn(c, "z1r1m0", fleet.Attaching, 100), nil, []string{"zone z0"}},
		"beyond the base's floor": {mirroredOn(c, "z1r1m0", fleet.InForce, 101), nil, []string{"zone z0"}},
		"its keeper is silent":    {mirroredOn(c, "z1r1m0", fleet.InForce, 100), []string{"z1r1"}, []string{"zone z0"}},
		"its keeper is inside":    {mirroredOn(c, "z0r2m0", fleet.InForce, 100), nil, []string{"zone z0"}},
	} {
		rows := []message.Summary{{Name: "a", State: message.Healthy}}
		terrainOf(viewOf(nil, tc.silent...), floorsAt100).expose(rows, []fleet.Cluster{tc.cluster})
		require.Equal(t, tc.want, rows[0].Exposed, name)
		require.Len(t, countMirrors(rows).Exposed, len(tc.want), name)
	}
}

func TestAForecastAndTheMetricsCountWills(t *testing.T) {
	land := terrainOf(viewOf(nil), floorsAt100)
	site := func(id fleet.MachineID) fleet.Site { return land.machines[id].Site() }
	c, bare, spread := mirroredOn(twoInZ0("willed"), "z1r1m0", fleet.InForce, 100), mirroredOn(twoInZ0("bare"), "z1r1m0", fleet.InForce, 100), twoInZ0("one zone")
	spread.Members[2].Machine = "z0r2m0"
	c.Will = &fleet.Will{
		Stage: fleet.WillMade, Heir: c.Identity(c.Members[2]).In(2, 1), Mirrors: []fleet.WillMirror{{ID: "m", Of: c.Members[0].Volume, Site: site("z1r1m0")}},
		Standbys: []fleet.WillMirror{{Site: site("z1r1m1")}, {Site: site("z1r2m0")}},
	}
	for _, m := range c.Members {
		c.Will.Voters = append(c.Will.Voters, fleet.WillVoter{Volume: m.Volume, Member: m.ID, Site: site(m.Machine)})
	}
	c.Will.Voters[2].Tenure = "t"
	records := []fleet.Cluster{c, bare, spread}
	made, lacking := land.countWills(records)
	require.Equal(t, []int{1, 1}, []int{made, lacking}, "no will could outlive a zone that has every member")

	var volumes []scheduling.Volume
	for _, m := range c.Members {
		volumes = append(volumes, scheduling.Volume{ID: m.Volume, Machine: m.Machine, Status: scheduling.Available})
	}
	byWill := func(places ...string) []fleet.ClusterName {
		f, err := foresee(api.WhatIfRequest{Lose: places}, records[:1], viewOf(nil), nil, ledger.Layout{}, volumes, nil, floorsAt100)
		require.NoError(t, err)
		require.Len(t, f.Hot, 1)
		return f.ByWill
	}
	require.Len(t, byWill("z0"), 1)
	require.Empty(t, byWill("z0", "z1r2"), "a standby is lost too")
}

func TestAForecastCountsMirrors(t *testing.T) {
	records := []fleet.Cluster{
		twoInZ0("bare"), mirroredOn(twoInZ0("covered"), "z1r1m0", fleet.InForce, 100), mirroredOn(twoInZ0("early"), "z1r1m0", fleet.InForce, 101),
	}
	var volumes []scheduling.Volume
	for _, c := range records {
		for _, m := range c.Members {
			volumes = append(volumes, scheduling.Volume{ID: m.Volume, Machine: m.Machine, Status: scheduling.Available})
		}
	}
	type names = []fleet.ClusterName
	lose := func(req api.WhatIfRequest) api.Forecast {
		f, err := foresee(req, records, viewOf(nil), nil, ledger.Layout{}, volumes, nil, floorsAt100)
		require.NoError(t, err)
		return f
	}
	f := lose(api.WhatIfRequest{Lose: []string{"z0"}})
	require.Equal(t, names{"bare", "covered", "early"}, f.Recover)
	require.Equal(t, names{"covered"}, f.Hot)
	require.Equal(t, names{"bare", "early"}, lose(api.WhatIfRequest{Lose: []string{"z0"}, WithVolumes: true}).Blocked)
	f = lose(api.WhatIfRequest{Lose: []string{"z1"}})
	require.Equal(t, names{"bare"}, f.Degraded)
	require.Equal(t, names{"covered", "early"}, f.Stall, "one of the two that are left waits for its keeper")
	require.Equal(t, 3, lose(api.WhatIfRequest{Lose: []string{"z1r1"}}).Unaffected)
}

func TestAForecastTakesTheArchiveForABaseAndMovesNoLocalVolume(t *testing.T) {
	c := mirroredOn(twoInZ0("a"), "z1r0m0", fleet.InForce, 100)
	c.Members[2].Machine = "z0r2m0"
	c.Mirrors = append(c.Mirrors, fleet.Mirror{ID: "n", Of: c.Identity(c.Members[1]), Keeper: "z1r1m0", State: fleet.InForce})
	var volumes []scheduling.Volume
	for _, m := range c.Members {
		volumes = append(volumes, scheduling.Volume{ID: m.Volume, Machine: m.Machine, Status: scheduling.Available, Zone: "z0", Local: true})
	}
	blocked := func(row message.Summary, places ...string) bool {
		view := viewOf(nil)
		view.Clusters = []message.Summary{row}
		f, err := foresee(api.WhatIfRequest{Lose: places}, []fleet.Cluster{c}, view, nil, ledger.Layout{}, volumes, nil, floorsAt100)
		require.NoError(t, err)
		require.Len(t, append(f.Blocked, f.Recover...), 1)
		return len(f.Blocked) == 1
	}
	archived := message.Summary{Name: "a"}
	require.False(t, blocked(archived, "z0"))
	require.True(t, blocked(message.Summary{Name: "a", Unarchived: true}, "z0"))
	require.True(t, blocked(message.Summary{Name: "a", ArchiveOff: true}, "z0"))
	require.True(t, blocked(archived, "z0r0", "z0r1", "z1"), "their zone lives, and their disks can't leave their machines")
}
