package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStreamKeepsEveryByteAndLeavesOutZeros(t *testing.T) {
	from, to := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	log := make([]byte, 16<<20+5)
	copy(log, "head")
	copy(log[5<<20-2:], "middle")
	copy(log[16<<20:], "tail")
	files := map[string][]byte{"etcd/wal/0.wal": log, "etcd/wal/0.tmp": make([]byte, 1<<20), "empty": {}, "manifest.json": []byte("{}")}
	require.NoError(t, os.MkdirAll(filepath.Join(from, "etcd", "wal"), 0o700))
	require.NoError(t, os.Mkdir(filepath.Join(from, "etcd", "snap"), 0o700))
	for name, data := range files {
		require.NoError(t, os.WriteFile(filepath.Join(from, name), data, 0o600))
	}
	var stream bytes.Buffer
	require.NoError(t, Send(&stream, from))
	require.Less(t, stream.Len(), 1<<20)

	for _, cut := range []int{0, stream.Len() / 2, stream.Len() - 1} {
		require.Error(t, Receive(bytes.NewReader(stream.Bytes()[:cut]), to))
	}
	require.NoError(t, Receive(&stream, to))
	require.DirExists(t, filepath.Join(to, "etcd", "snap"))
	for name, data := range files {
		got, err := os.ReadFile(filepath.Join(to, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got), name)
	}
}
