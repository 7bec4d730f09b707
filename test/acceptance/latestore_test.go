package acceptance

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
)

func TestANewFleetMarksAStoreThatComesLate(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	mark := filepath.Join(store, "requorum-store.txt")
	require.NoError(t, os.MkdirAll(filepath.Join(mark, "in the way"), 0o700))
	u := up(t, "backups: {url: 'file://"+store+"', every: 10s}\nclusters: [{name: shop}]")
	time.Sleep(11 * time.Second) // a backup is overdue
	require.DirExists(t, mark)
	require.NoError(t, os.RemoveAll(mark))
	u.eventually(func(c *assert.CollectT) { u.mustRun(c, "backup", "shop") })
}

// The first release marked no store.
func TestAStoreThatWasAwayForARebuildIsMarkedOnlyByAClaim(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 9000)
	h.create()
	h.stop[h.operator]()
	away := t.TempDir()
	require.NoError(t, os.Rename(filepath.Join(h.store, "shop"), filepath.Join(away, "shop")))
	require.NoError(t, os.Remove(filepath.Join(h.store, "requorum-store.txt")))
	h.eventually(func(t *assert.CollectT) { require.NoError(t, os.RemoveAll(h.store)) })
	require.NoError(t, os.MkdirAll(h.store, 0o700))

	h.rebuild()
	h.awaitWaitForTheStore()
	out, err := h.try("backup", "shop")
	require.Error(t, err, "the mount point was marked")
	require.Contains(t, out, "may not be mounted")

	require.NoError(t, os.Rename(filepath.Join(away, "shop"), filepath.Join(h.store, "shop")))
	h.run("store", "claim")
	h.await(message.Healthy, 1)
	h.eventually(func(t *assert.CollectT) { h.mustRun(t, "backup", "shop") })
	complete, err := filepath.Glob(filepath.Join(h.store, "~operators", "*", "complete.txt"))
	require.NoError(t, err)
	require.Empty(t, complete, "nothing shows that it has every cluster")
}
