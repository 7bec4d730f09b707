package member

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/fleet"
)

func TestABarThatCouldNotBeWrittenIsWrittenWhenItComesAgain(t *testing.T) {
	dir, id := filepath.Join(t.TempDir(), "volume"), fleet.Identity{Volume: "a.1"}
	n, err := readNotes(dir, id)
	require.NoError(t, err)
	require.Error(t, n.markRuling(barred))

	require.NoError(t, os.Mkdir(dir, 0o700))
	require.NoError(t, n.markRuling(barred))
	n, err = readNotes(dir, id)
	require.NoError(t, err)
	require.Equal(t, barred, n.ruling)
}
