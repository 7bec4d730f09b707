package formats

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/sim/layout"
)

// That release left nothing which tells a copy from its original.
func TestACopyOfAFirstReleasesFleetDoesNotShareItsBackupStore(t *testing.T) {
	t.Parallel()
	original, store := unpack(t, "2d3517c", releases["2d3517c"]), filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.Rename(filepath.Join(original.dir, "backups"), store))
	twin := original
	twin.dir = t.TempDir()
	require.NoError(t, os.CopyFS(twin.dir, os.DirFS(original.dir)))
	for _, f := range []site{original, twin} {
		require.NoError(t, os.Symlink(store, filepath.Join(f.dir, "backups")))
	}
	t.Cleanup(func() { twin.run("down") })

	twin.run("up", "--detach")
	out, err := twin.try("backup", "shop")
	require.Error(t, err)
	require.Contains(t, out, "requorum store claim")
	twin.run("down")
	before, err := os.ReadDir(store)
	require.NoError(t, err)
	require.Len(t, before, 2, "it has only the folders of the two clusters")

	original.run("up", "--detach")
	original.run("store", "claim")
	original.run("backup", "shop")
	for dir, owns := range map[string]bool{original.dir: true, twin.dir: false} {
		installation, err := layout.Site{Dir: layout.Dir(dir)}.Installation()
		require.NoError(t, err)
		owners, err := filepath.Glob(filepath.Join(store, "~operators", "*", "owner-"+installation+".txt"))
		require.NoError(t, err)
		require.Equal(t, owns, len(owners) == 1)
	}
}
