package agent_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

func TestThoroughTestimonyCoversALargeDatabase(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, spoiled := range []bool{false, true} {
		c := newSerialWorld(t).newMachine().create("shop")
		c.write(300)
		path := etcddir.DatabasePath(c.data())
		c.eventually("the writes are in the database", func() bool {
			db, err := os.ReadFile(path)
			return err == nil && bytes.Contains(db, []byte("key-000299"))
		})
		c.seal()
		if spoiled {
			db, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Contains(t, string(db), "key-000001")
			require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(db, []byte("key-000001"), []byte("key-00000X")), 0o600))
		}
		require.NoError(t, os.Truncate(path, 2<<30)) // a hole, which takes no room
		require.Nil(t, c.seal().Fault, "an ordinary read passes over old rows")

		req := c.sealRequest()
		req.Thorough = true
		var said fleet.Testimony
		c.eventually("it has been read", func() bool {
			var err error
			said, err = call(c.machine, api.Testify, req)
			return err == nil && (said.Fault == nil || said.Fault.Reason != fleet.Unchecked)
		})
		require.Equal(t, spoiled, said.Fault != nil && said.Fault.Reason == fleet.Damaged, said.Fault)
		require.Equal(t, spoiled, said.LogOnly != nil && said.LogOnly.Log.Last.Index > 300, "its log is still evidence")
		require.False(t, c.look().Scrubbing)
	}
}
