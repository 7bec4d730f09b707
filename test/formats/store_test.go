package formats

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/node/backup"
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

func TestAJournalGoesOnFromWhatAReleaseStored(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"9e8158b", "ddde32ba", "0.1"} { // the first stored no record
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			store, err := backup.Open(t.Context(), filepath.Join(extract(t, release), "backups"))
			require.NoError(t, err)
			defer store.Close()
			read := func() (backup.Holding, backup.Remains) {
				held, err := store.Holdings(t.Context(), "shop")
				require.NoError(t, err)
				left, err := store.Remains(t.Context(), "shop")
				require.NoError(t, err)
				require.True(t, left[0].Survives())
				return held[0], left[0]
			}
			held, left := read()
			raised := *held.Copy
			raised.FleetVersion, raised.Version = fleet.NewestVersion, left.Account.Last().Version+1

			require.NoError(t, store.PutSpec(t.Context(), raised))
			heldNow, leftNow := read()
			require.Equal(t, held, heldNow, "a rebuild still goes by the release's record")
			require.Equal(t, left.Ending, leftNow.Ending)
			require.Equal(t, raised.Version, leftNow.Account.Last().Version)

			require.NoError(t, store.PutRecordCopy(t.Context(), raised))
			heldNow, _ = read()
			require.Equal(t, raised.Version, heldNow.Copy.Version)
		})
	}
}
