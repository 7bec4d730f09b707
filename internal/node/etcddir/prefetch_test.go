package etcddir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchTakesFilesOfAnyLength(t *testing.T) {
	dir := t.TempDir()
	m := locate(dir)
	require.NoError(t, os.MkdirAll(m.wal(), 0o700))
	require.NoError(t, os.MkdirAll(filepath.Dir(m.db()), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(m.wal(), "0000000000000000-0000000000000000.wal"), nil, 0o600))
	require.NoError(t, os.WriteFile(m.db(), make([]byte, (prefetchers+1)*prefetchChunk+1), 0o600))
	require.NoError(t, Prefetch(dir))
	require.NoError(t, os.Remove(m.db()))
	require.Error(t, Prefetch(dir))
}
