package etcddir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/node/walfile"
)

func TestPrefetchTakesFilesOfAnyLength(t *testing.T) {
	dir := t.TempDir()
	m := walfile.Locate(dir)
	require.NoError(t, os.MkdirAll(m.WAL(), 0o700))
	require.NoError(t, os.MkdirAll(filepath.Dir(m.DB()), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(m.WAL(), "0000000000000000-0000000000000000.wal"), nil, 0o600))
	require.NoError(t, os.WriteFile(m.DB(), make([]byte, (prefetchers+1)*prefetchChunk+1), 0o600))
	require.NoError(t, Prefetch(dir))
	require.NoError(t, os.Remove(m.DB()))
	require.Error(t, Prefetch(dir))
}
