package acceptance

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each operator of a local fleet has a URL of its own for the store.
func TestNoOperatorMarksAStoreWhoseDiskWasMissingForARebuild(t *testing.T) {
	t.Parallel()
	u := up(t, unmirroredShop+"backups: {every: 720h}\n")
	u.put(u.etcd(), "first")
	u.run("backup", "shop")
	operators, store := []string{"op0", "op1", "op2"}, filepath.Join(u.dir, "backups")
	for _, o := range operators {
		u.run("sim", "kill", o, "--volumes", "lose")
	}
	require.NoError(t, os.Rename(store, store+".away"))
	require.NoError(t, os.MkdirAll(store, 0o700))
	for _, o := range operators {
		u.run("sim", "revive", o)
	}
	u.eventually(func(t *assert.CollectT) {
		out, err := u.try("ledger", "rebuild", "--accept-data-loss", "--reason", "its disks died")
		require.NoError(t, err, out)
	})
	u.awaitWaitForTheStore()
	for range 10 { // each operator tries as soon as it has the ledger
		require.NoFileExists(t, filepath.Join(store, "requorum-store.txt"))
		time.Sleep(time.Second)
	}
	out, err := u.try("backups", "shop")
	require.Error(t, err, out)
	require.Contains(t, out, "may not be mounted")
}
