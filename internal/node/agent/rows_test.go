package agent_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

func TestAVolumeThatLostItsManifestIsNotBlankAndGivesItsRows(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.write(1)
	require.Nil(t, c.seal().Fault)
	for name, lose := range map[string]func(path string) error{
		"missing": os.Remove,
		"garbled": func(path string) error { return os.WriteFile(path, []byte("{"), 0o600) },
	} {
		require.NoError(t, lose(volume.ManifestPath(c.path())))
		c.restartAgent("")
		c.eventually(name, func() bool { fault := c.look().Fault; return fault != nil && fault.Reason == fleet.Damaged })
		stream, err := api.ListOldRows.Open(t.Context(), c.operators[0].agents, c.Listen, api.OldRowsRequest{Identity: fleet.Identity{UID: c.id.UID, Volume: c.id.Volume}})
		require.NoError(t, err, name)
		_, _, err = api.ReadRows(stream)
		require.NoError(t, err, name)
		require.NoError(t, stream.Close())
	}
}

func TestAVolumeThatLostItsDatabaseShowsWhatItsLogCommitted(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.write(3)
	_, err := call(c.machine, api.ReadOldCommit, c.ref())
	refused(t, fleet.Unsealed, err)
	earlier := c.awaitFloor().Commit
	c.write(2) // a commit is noted with the next entry
	sealed, database := c.seal(), etcddir.DatabasePath(c.data())
	require.NoError(t, os.WriteFile(database, []byte("junk"), 0o600))
	commit := must(c.machine, api.ReadOldCommit, c.ref())
	require.True(t, sealed.Disk.Log.Has(commit.Position))
	require.Equal(t, sealed.Disk.Log.Last, commit.Last)
	require.GreaterOrEqual(t, commit.Index, earlier.Index)

	require.NoError(t, os.Remove(database))
	require.Equal(t, commit, must(c.machine, api.ReadOldCommit, c.ref()))
	require.NoError(t, os.Rename(c.path(), c.path()+".away"))
	_, err = call(c.machine, api.ReadOldCommit, c.ref())
	require.Error(t, err, "a volume that is not mounted must not pass for one with no log")
}
