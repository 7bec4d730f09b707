package detect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// An agent's reading of a word must be what an operator would have told each member itself.
func TestAWordOfPlacesMeansWhatTheOperatorWouldSay(t *testing.T) {
	sites := map[fleet.MachineID]fleet.Site{}
	for _, s := range []fleet.Site{{Zone: "z0", Rack: "r0"}, {Zone: "z0", Rack: "r1"}, {Zone: "z1", Rack: "r0"}, {Zone: "z2", Rack: "r0"}} {
		s.Machine = fleet.MachineID(string(s.Zone) + string(s.Rack))
		sites[s.Machine] = s
	}
	site := func(id fleet.MachineID) fleet.Site { return sites[id] }
	c := &fleet.Cluster{State: fleet.State{Generation: 2}}
	c.Members = []fleet.Member{{ID: 1, Machine: "z0r0"}, {ID: 2, Machine: "z0r1"}, {ID: 3, Machine: "z1r0"}, {ID: 4}}
	c.Mirrors = []fleet.Mirror{
		{Keeper: "z2r0", Of: fleet.Identity{Member: fleet.NewMemberID(2, 1)}}, {Keeper: "z0r0", Of: fleet.Identity{Member: fleet.NewMemberID(1, 1)}},
	}
	rack := func(id fleet.MachineID) fleet.Place { return sites[id].RackPlace() }
	zone := Down{fleet.Zone("z0").Place(): true, rack("z0r0"): true, rack("z0r1"): true, rack("z2r0"): true}
	require.Equal(t, []string{"rack/z2/r0", "zone/z0"}, zone.Outline())
	for _, down := range []Down{{}, {rack("z0r0"): true}, {rack("z1r0"): true, rack("z2r0"): true}, zone} {
		require.Equal(t, down.Of(c, site), NeighboursOf(c, site).In(down.Outline()), "%v", down.Paths())
	}
}
