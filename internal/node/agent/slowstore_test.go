package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
	"gocloud.dev/gcerrors"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/restoring"
)

func init() { blob.DefaultURLMux().RegisterBucket("slow", slowBucket{}) }

// slowBucket is slow://?dir=DIR. It gives a byte every 10 s.
type slowBucket struct {
	driver.Bucket
	dir string
}

func (slowBucket) OpenBucketURL(_ context.Context, u *url.URL) (*blob.Bucket, error) {
	return blob.NewBucket(slowBucket{dir: u.Query().Get("dir")}), nil
}

func (slowBucket) As(any) bool                        { return false }
func (slowBucket) Close() error                       { return nil }
func (slowBucket) ErrorCode(error) gcerrors.ErrorCode { return gcerrors.Unknown }

func (b slowBucket) NewRangeReader(ctx context.Context, key string, _, _ int64, _ *driver.ReaderOptions) (driver.Reader, error) {
	content, err := os.ReadFile(filepath.Join(b.dir, key))
	return slowReader{io.NopCloser(bytes.NewReader(content)), ctx.Done()}, err
}

type slowReader struct {
	io.ReadCloser
	ended <-chan struct{}
}

func (slowReader) As(any) bool                          { return false }
func (slowReader) Attributes() *driver.ReaderAttributes { return &driver.ReaderAttributes{} }

func (r slowReader) Read(p []byte) (int, error) {
	select {
	case <-r.ended:
		return 0, context.Canceled
	case <-time.After(10 * time.Second):
		return r.ReadCloser.Read(p[:1])
	}
}

func TestAStoreThatIsSlowGivesASnapshot(t *testing.T) {
	dir, content := t.TempDir(), bytes.Repeat([]byte("x"), 100)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "key"), content, 0o600))
	a, sum, path := new(agent), sha256.Sum256(content), filepath.Join(t.TempDir(), "db")
	a.BackupURL = "slow://?dir=" + url.QueryEscape(dir)
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, a.fetchBackup(t.Context(), fleet.Backup{Key: "key", Bytes: int64(len(content)), SHA256: hex.EncodeToString(sum[:])}, path))
	})
	fetched, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, fetched)
}

func TestAStoreThatIsSlowGivesASegment(t *testing.T) {
	dir, c, want := t.TempDir(), backup.Cluster{Name: "a", UID: "u"}, backup.Contents{Entries: [][]byte{[]byte("entry")}}
	quick, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	defer quick.Close()
	require.NoError(t, quick.Mark(t.Context()))
	g := backup.Segment{Last: fleet.Position{Term: 1, Index: 1}, At: time.Now()}
	require.NoError(t, quick.PutSegment(t.Context(), c, &g, want))
	synctest.Test(t, func(t *testing.T) {
		slow, err := backup.Open(t.Context(), "slow://?dir="+url.QueryEscape(dir))
		require.NoError(t, err)
		defer slow.Close()
		var got backup.Contents
		require.NoError(t, restoring.EachSegment(t.Context(), slow, c, []backup.Segment{g}, func(_ backup.Segment, read backup.Contents) error { got = read; return nil }))
		require.Equal(t, want, got)
	})
}
