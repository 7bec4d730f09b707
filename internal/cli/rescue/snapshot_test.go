package rescue

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
)

func (s *server) snapshot() []byte {
	stream, err := s.client.Snapshot(s.t.Context())
	require.NoError(s.t, err)
	defer stream.Close()
	saved, err := io.ReadAll(stream)
	require.NoError(s.t, err)
	return saved
}

func TestSnapshotsAreTakenAsPeopleKeepThem(t *testing.T) {
	t.Parallel()
	s := startCluster(t, "3.5", 1)[0]
	s.put("k", 50)
	saved := s.snapshot()
	s.alarm(1, pb.AlarmType_NOSPACE)
	full := s.snapshot()
	s.alarm(1, pb.AlarmType_CORRUPT)
	accused, bare := s.snapshot(), saved[:len(saved)-sha256.Size]
	badPage := bytes.Clone(bare)
	clear(badPage[2*os.Getpagesize():])
	sum := sha256.Sum256(badPage)

	gzipped := func(content []byte) []byte {
		var b bytes.Buffer
		w := gzip.NewWriter(&b)
		_, _ = w.Write(content)
		require.NoError(t, w.Close())
		return b.Bytes()
	}
	type archiver interface {
		AddFS(fs.FS) error
		Close() error
	}
	archive := func(kind string, name string, content []byte) []byte {
		var b bytes.Buffer
		w := map[string]archiver{"zip": zip.NewWriter(&b), "tar": tar.NewWriter(&b)}[kind]
		require.NoError(t, w.AddFS(fstest.MapFS{"backup/snapshot": {Data: saved}, name: {Data: content}}))
		require.NoError(t, w.Close())
		return b.Bytes()
	}
	for name, trial := range map[string]struct {
		content    []byte
		unverified bool
		refusal    string
	}{
		"plain": {content: saved}, "gzip": {content: gzipped(saved)}, "NOSPACE": {content: full},
		"zip": {content: archive("zip", "README", []byte("nightly"))}, "tar.gz": {content: gzipped(archive("tar", "README", nil))},
		"bare, on request": {content: bare, unverified: true}, "CORRUPT, on request": {content: accused, unverified: true},
		"bare": {bare, false, "--unverified"}, "CORRUPT": {accused, false, "--unverified"},
		"cut short": {saved[:len(saved)/2], true, "cut short"}, "gzip, cut short": {gzipped(saved)[:600], false, "compressed"},
		"a bad page": {append(badPage, sum[:]...), true, "not a sound"}, "text": {[]byte("hello"), false, "not an etcd snapshot"},
		"zstd": {[]byte("\x28\xb5\x2f\xfd...."), false, "zstd -d"}, "empty": {nil, false, "not an etcd snapshot"},
		"two in one": {archive("zip", "other", saved), false, "more than one"}, "a directory": {archive("tar", "wal/0-0.wal", nil), false, "data directory"},
	} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, trial.content, 0o600))
		require.True(t, IsSnapshot(path))
		ready, _, err := PrepareSnapshot(path, t.TempDir(), trial.unverified)
		if trial.refusal != "" {
			require.ErrorContains(t, err, trial.refusal, name)
			continue
		}
		require.NoError(t, err, name)
		c, err := etcddir.OpenSnapshot(ready, false)
		require.NoError(t, err, name)
		require.Equal(t, fleet.Revision(51), c.Disk.Revision, name)
		require.Empty(t, c.Alarms, name)
	}
}
