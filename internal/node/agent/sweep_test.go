package agent_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func TestAMemberThatIsStoppedForGoodKeepsNoHalfMadeCopy(t *testing.T) {
	w := newWorld(t)
	c := w.newMachine().create("shop")
	half := filepath.Join(datadir.ToSnapDir(c.data()), "db.tmp.1")
	require.NoError(t, os.WriteFile(half, []byte("rows"), 0o600))
	require.Nil(t, c.seal().Fault)
	w.eventually("the copy is gone", func() bool {
		_, err := os.Stat(half)
		return os.IsNotExist(err)
	})
	require.Nil(t, c.seal().Fault)
}
