package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAPlaceStaysSafeOnceItIsOffAndItsLeaderReportsThatLag(t *testing.T) {
	c, seen := fleet.Cluster{State: fleet.State{Phase: fleet.Open}}, map[fleet.MachineID]detect.Sighting{}
	for i, machine := range []fleet.MachineID{"leader", "follower", "inside"} {
		id := fleet.NewMemberID(1, uint32(i+1))
		c.Members = append(c.Members, fleet.Member{ID: id, Role: fleet.Voter, Machine: machine})
		seen[machine] = detect.Sighting{Known: true, VolumeHint: message.VolumeHint{Member: id, Serving: true, Leads: i == 0, Lagging: i == 0}}
	}
	unsafe := func() *fleet.Refusal {
		sight := func(machine fleet.MachineID, _ fleet.VolumeID) detect.Sighting { return seen[machine] }
		return Survey(&fleet.Maintenance{Machines: []fleet.MachineID{"inside"}}, []fleet.Cluster{c}, sight).Unsafe
	}
	require.NotNil(t, unsafe(), "the one that lags may be the follower")
	delete(seen, "inside")
	require.Nil(t, unsafe())
	delete(seen, "follower")
	require.NotNil(t, unsafe())
}
