package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
	"requorum/internal/wire/api"
)

func TestTheMachinesThatAreLeftTakeOnAllTheLoad(t *testing.T) {
	machines := []api.MachineView{
		{ID: "a", Zone: "z0", Strain: strain.Reading{CPU: 90, Disk: 10}},
		{ID: "b", Zone: "z1", Strain: strain.Reading{CPU: 60, Disk: 20}},
		{ID: "c", Zone: "z2", Strain: strain.Reading{CPU: 60, Disk: 30}},
		{ID: "silent", Zone: "z2", Silent: true, Strain: strain.Reading{CPU: 100}},
		{ID: "of 0.1", Zone: "z2"},
	}
	lose := api.WhatIfRequest{Lose: []string{"z0"}}
	require.Equal(t, &api.LoadForecast{CPUNow: 70, CPU: 105, DiskNow: 20, Disk: 30}, foreseeLoad(lose, machines, nil))
	require.EqualValues(t, 210, foreseeLoad(lose, machines, []fleet.MachineID{"b"}).CPU)
	require.Nil(t, foreseeLoad(lose, machines[:1], nil))
}

func TestTheStatusSaysWhenARepairWaitsForHeadroom(t *testing.T) {
	s := api.Status{Operators: []fleet.OperatorID{"op0"}, Counts: api.Counts{Degraded: 3}}
	held := holds{headroom: &api.HeadroomWait{Members: 3, Machines: []fleet.MachineID{"a", "b"}}}
	require.Regexp(t, `^headroom: .*\(3 waiting, 2 busy\)`, limit(s, []api.MachineView{{Capacity: 1}}, held))
}
