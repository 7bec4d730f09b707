package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAnOutageBeginsWhenItsVotersFellThoughTheirReportsStillHaveThemServing(t *testing.T) {
	now := time.Now()
	c := fleet.Cluster{State: fleet.State{Opened: 1}}
	for _, id := range []fleet.MachineID{"a", "b", "survivor"} {
		c.Members = append(c.Members, fleet.Member{Machine: id, Volume: fleet.VolumeID(id), Role: fleet.Voter})
	}
	standing := map[fleet.MachineID]Standing{"a": {Age: 400 * time.Millisecond, Outlived: 240 * time.Millisecond}, "b": {Age: 170 * time.Millisecond}}
	sight := func(id fleet.MachineID, _ fleet.VolumeID) Sighting {
		s := Sighting{Standing: standing[id], Known: true}
		s.Serving = true
		return s
	}
	require.Equal(t, now.Add(-160*time.Millisecond), BeganByVerdict(c, now, sight, func(id fleet.MachineID) bool { return id != "survivor" }))
	require.Equal(t, now, BeganByVerdict(c, now, sight, func(fleet.MachineID) bool { return false }))
}
