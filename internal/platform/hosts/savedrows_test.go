package hosts

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/platform/orchestrator"
)

func TestNoFlippedBitGivesAWrongRowOrStopsTheOperator(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts.json")
	r, err := openRegistry(path)
	require.NoError(t, err)
	require.NoError(t, r.learn(orchestrator.Row{Key: volumeRow + "shop.1", Value: []byte(`{"machine":"m1","port":7400,"stage":1}`), Version: 7}))
	require.NoError(t, r.save())
	whole, err := openRegistry(path)
	require.NoError(t, err)
	require.Equal(t, r.rows, whole.rows)

	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	for i := range sound {
		bad := slices.Clone(sound)
		bad[i] ^= 1 << (i % 4)
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.WriteFile(path, bad, 0o600))
		read, err := openRegistry(path)
		require.NoError(t, err, "%s", bad)
		if len(read.rows) > 0 {
			require.Equal(t, r.rows, read.rows, "%s", bad)
		}
	}
}
