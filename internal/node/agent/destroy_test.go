package agent_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/agent"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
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

func TestALogIsItsClustersAfterAnyRebuilds(t *testing.T) {
	slow.Test(t)
	own, other := message.VolumeRef{UID: "own", Volume: "shop.1"}, message.VolumeRef{UID: "other", Volume: "shop.1"}
	for _, rebuilds := range []fleet.Rebuilds{0, 1, 3} {
		issued := fleet.Generation(rebuilds.Above() + fleet.RebuildLeap)
		for _, named := range []fleet.Generation{1, issued / 2, issued} {
			log := walfile.IDs{Cluster: own.UID.EtcdClusterID(named), Member: fleet.NewMemberID(issued, uint32(issued)+1)}
			require.Nil(t, agent.MayDestroy(volume.Manifest{}, log, own), "named in %d, issued in %d", named, issued)
			require.NotNil(t, agent.MayDestroy(volume.Manifest{}, log, other))
		}
	}
	require.NotNil(t, agent.MayDestroy(volume.Manifest{}, walfile.IDs{Cluster: 0xcdf818194e3a8c32, Member: 0x8e9e05c52164694d}, own), "a stock member's")
}
