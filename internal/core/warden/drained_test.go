package warden

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestADrainHandsOverAWardensSeat(t *testing.T) {
	var machines []Candidate
	for _, id := range []fleet.MachineID{"a", "b", "c", "d", "e", "f", "g"} {
		machines = append(machines, Candidate{Warden: fleet.Warden{Machine: id}})
	}
	sets := Renew(fleet.WardenSets{}, machines)
	stays := func(id fleet.MachineID) bool { return id >= "e" }
	require.True(t, Needs(sets, "a", stays))
	for i := range 4 {
		machines[i].Drained = true
	}
	sets = Renew(sets, machines)
	require.Equal(t, []fleet.Warden{{Machine: "e"}, {Machine: "f"}, {Machine: "g"}}, sets.Current.Wardens)
	require.True(t, Needs(sets, "a", stays), "the old set has yet to hear of it")
	sets.Earlier = nil
	require.False(t, Needs(sets, "a", stays))
}
