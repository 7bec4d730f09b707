package member

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
)

// It pins the name that etcd gives the file.
func TestAnArrivingSnapshotsFileIsFound(t *testing.T) {
	dir, data := t.TempDir(), make([]byte, 3*findAfter)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "tmp0"), nil, 0o600)) // left by a crash
	var count atomic.Int64
	s := newArrivingSnapshot(io.NopCloser(bytes.NewReader(data)), dir, &count)
	defer s.end()
	require.NoError(t, errOf(snap.New(nil, dir).SaveDBFrom(s, 1)))
	require.EqualValues(t, len(data), count.Load())
	info, err := s.file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, len(data), info.Size())
}
