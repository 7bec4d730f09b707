package agent_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

func TestAVolumeIsClearedOnlyForItsOwnersDeletion(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.write(1)
	own, other := c.ref(), c.ref()
	other.UID = "other"
	_, err := call(c.machine, api.ClearForDeletion, own)
	refused(t, fleet.Busy, err)

	require.Nil(t, c.seal().Fault)
	for _, lose := range []func(path string) error{
		func(string) error { return nil },
		func(path string) error { return os.WriteFile(path, []byte("{"), 0o600) },
		os.Remove,
	} {
		require.NoError(t, lose(volume.ManifestPath(c.path())))
		_, err = call(c.machine, api.ClearForDeletion, other)
		refused(t, fleet.Foreign, err)
		must(c.machine, api.ClearForDeletion, own)
	}

	require.NoError(t, os.RemoveAll(c.data()))
	must(c.machine, api.ClearForDeletion, other)
	require.NoError(t, os.Rename(c.path(), c.path()+".away"))
	_, err = call(c.machine, api.ClearForDeletion, own)
	refused(t, fleet.OutOfReach, err)
}

func TestAVolumeWithNoManifestShowsWhoseLogItHolds(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.write(1)
	require.Nil(t, c.seal().Fault)
	require.Zero(t, c.look().LogOwner)
	require.NoError(t, os.Remove(volume.ManifestPath(c.path())))
	c.eventually("the log is read", func() bool { return c.look().LogOwner.IsOf(c.id.UID, fleet.ShortReach) })
	require.False(t, c.look().LogOwner.IsOf("other", fleet.ShortReach))
}
