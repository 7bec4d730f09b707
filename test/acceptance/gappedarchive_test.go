package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryPlanSaysWhatAGapInTheArchiveHides(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, storedIn(store, 2))
	segments := func() []string {
		paths, err := filepath.Glob(filepath.Join(store, "~log", "shop", "*", "*.gz"))
		require.NoError(t, err)
		return paths
	}
	etcd := u.etcd()
	backedUp := u.put(etcd, "first")
	u.run("backup", "shop")
	_, locked := u.hold(etcd, "taken", time.Hour)
	u.awaitArchived(locked)
	gone := segments()
	last := u.put(etcd, "last")
	u.awaitArchived(last)
	u.loseEveryVolume()
	require.NotEmpty(t, slices.DeleteFunc(segments(), func(path string) bool { return slices.Contains(gone, path) }))
	for _, path := range gone {
		require.NoError(t, os.Remove(path))
	}
	for range 2 {
		u.eventually(func(c *assert.CollectT) {
			out, err := u.try("plan", "shop")
			require.NoError(c, err, out)
			require.Contains(c, out, "refused for 1h6m0s", "the wait covers the lease in the gap")
			require.Contains(c, out, fmt.Sprintf("%d revisions", last-backedUp))
		})
	}
}
