package hosts_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
)

func TestAStartPlacesAVolumeWhosePlacementIsLost(t *testing.T) {
	b := newBed(t)
	dir := orchestrator.MachineDir(b.sites["m1"])
	first, second, absent := b.create("a.1", "m1"), b.create("b.1", "m1"), b.create("c.1", "m1")
	b.halt["m1"]()
	for _, v := range []scheduling.Volume{first, second, absent} {
		require.NoError(t, os.Remove(dir.Placement(v.ID)))
	}
	require.NoError(t, os.Remove(dir.Volume(absent.ID)))
	b.serve("m1")
	var newer scheduling.Volume
	require.EventuallyWithT(t, func(t *assert.CollectT) { // the first call may take a connection to the machine's last run
		var err error
		newer, err = b.drivers[0].Do(b.Context(), scheduling.Call{Verb: scheduling.Create, Volume: "d.1", Machine: "m1"}, nil)
		require.NoError(t, err)
	}, patience, poll)
	require.Equal(t, first.Address, newer.Address, "the machine no longer knows that the port is taken")

	start := func(t require.TestingT, id fleet.VolumeID) scheduling.Volume {
		v, err := b.drivers[0].Volume(b.Context(), id)
		require.NoError(t, err)
		now, err := b.drivers[0].Do(b.Context(), scheduling.Call{Verb: scheduling.Start, Volume: id, Version: v.Version}, nil)
		require.NoError(t, err)
		require.Equal(t, v, now)
		require.Equal(t, scheduling.Available, now.Status)
		return now
	}
	placed := func(id fleet.VolumeID) (address fleet.Address) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			v := start(t, id)
			text, err := os.ReadFile(dir.Placement(id))
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(text, &address))
			require.Equal(t, address, v.Address, "the record has it too")
		}, patience, poll)
		return address
	}
	require.Equal(t, second.Address, placed(second.ID))
	require.NotContains(t, []fleet.Address{newer.Address, second.Address}, placed(first.ID))

	require.NoError(t, os.Remove(dir.Placement(newer.ID)))
	require.Equal(t, newer.Address, placed(newer.ID), "it was lost while the machine ran")

	require.EventuallyWithT(t, func(t *assert.CollectT) { start(t, absent.ID) }, patience, poll)
	require.NoFileExists(t, dir.Placement(absent.ID))
	require.NoDirExists(t, dir.Volume(absent.ID))
}
