package etcddir

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func edit(t testing.TB, path string, change func([]byte) []byte) {
	t.Helper()
	b, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, change(b), 0o600))
}

func occurrences(b []byte, text string) (at []int) {
	for from := 0; ; from = at[len(at)-1] + 1 {
		i := bytes.Index(b[from:], []byte(text))
		if i < 0 {
			return at
		}
		at = append(at, from+i)
	}
}

func segmentPaths(t testing.TB, dir string) []string {
	paths, err := filepath.Glob(filepath.Join(locate(dir).wal(), "*.wal"))
	require.NoError(t, err)
	return paths
}

// flip changes a bit of some text in the log.
func flip(t testing.TB, dir, text string) {
	for _, path := range segmentPaths(t, dir) {
		edit(t, path, func(b []byte) []byte {
			for _, at := range occurrences(b, text) {
				b[at] ^= 1
			}
			return b
		})
	}
}
