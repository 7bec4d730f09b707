package detect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A hurried look asks for no proof of a quorum, and without one no member is replaced.
func TestOnlyAStalledMembersOwnKeeperHurriesALook(t *testing.T) {
	c := fleet.Cluster{State: fleet.State{Generation: 1, Phase: fleet.Open}}
	for i, name := range []string{"a", "b", "c"} {
		c.Members = append(c.Members, fleet.Member{Volume: fleet.VolumeID(name), Machine: fleet.MachineID(name), ID: fleet.NewMemberID(1, uint32(i+1)), Role: fleet.Voter})
	}
	sight := func(on fleet.MachineID, v fleet.VolumeID) Sighting {
		if on == "dead" {
			return Sighting{Standing: Standing{State: Silent}}
		}
		return Sighting{Known: true, VolumeHint: message.VolumeHint{Volume: v, Member: c.Member(v).ID, Running: true, Serving: true, Stalled: v == "a"}}
	}
	for _, of := range c.Members {
		c.Mirrors = []fleet.Mirror{{Of: c.Identity(of), Keeper: "dead", State: fleet.InForce}}
		require.Equal(t, of.Volume == "a", SurveyOf(c, sight).Hurried(), of.Volume)
	}
}
