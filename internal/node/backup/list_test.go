package backup

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
	"gocloud.dev/gcerrors"

	"requorum/internal/core/fleet"
)

// late is a bucket that lets something happen before its first read.
type late struct {
	driver.Bucket
	from  *blob.Bucket
	first func()
}

func (l *late) NewRangeReader(ctx context.Context, key string, _, _ int64, _ *driver.ReaderOptions) (driver.Reader, error) {
	if first := l.first; first != nil {
		l.first = nil
		first()
	}
	r, err := l.from.NewReader(ctx, key, nil)
	return lateReader{r}, err
}

func (l *late) Delete(ctx context.Context, key string, _ *driver.DeleteOptions) error {
	return l.from.Delete(ctx, key)
}

func (*late) ErrorCode(err error) gcerrors.ErrorCode { return gcerrors.Code(err) }
func (*late) Close() error                           { return nil }

type lateReader struct{ *blob.Reader }

func (r lateReader) Attributes() *driver.ReaderAttributes {
	return &driver.ReaderAttributes{Size: r.Size()}
}

func TestABackupThatIsReplacedWhileItIsListedIsNotTakenForNone(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	putAt(t, s, c, 1, 1, []byte("old"))
	var successor fleet.Backup
	reader := &Store{dir: s.dir, bucket: blob.NewBucket(&late{from: s.bucket, first: func() {
		successor = putAt(t, s, c, 1, 2, []byte("new"))
		require.NoError(t, s.Retain(t.Context(), c, 1, time.Now()))
	}})}
	defer reader.Close()
	newest, err := reader.Newest(t.Context(), c)
	require.NoError(t, err)
	require.Equal(t, &successor, newest)
}

func TestNoOtherSnapshotPushesOutTheOneThatRetentionNeeds(t *testing.T) {
	for _, other := range []string{"comes meanwhile", "has a bad record"} {
		s, c, ctx := open(t, t.TempDir()), Cluster{"shop", "u"}, t.Context()
		put := func(i fleet.Index) fleet.Backup {
			require.NoError(t, s.PutSegment(ctx, c, &Segment{After: at(1, i), Last: at(1, i+1), At: time.Now()}, Contents{}))
			b, err := s.put(ctx, c, record{Backup: fleet.Backup{Applied: at(1, i), Bytes: 1, At: time.Unix(int64(i), 0).UTC()}}, strings.NewReader("x"))
			require.NoError(t, err)
			return b
		}
		put(1)
		needed, meanwhile := put(2), func() { put(3) }
		if put(4); other == "has a bad record" {
			require.NoError(t, s.bucket.WriteAll(ctx, put(3).Key+recordSuffix, []byte("{}"), nil))
			meanwhile = nil
		}
		pruner := &Store{dir: s.dir, bucket: blob.NewBucket(&late{from: s.bucket, first: meanwhile})}
		require.NoError(t, errors.Join(pruner.Retain(ctx, c, 1, needed.At), pruner.Close()))
		left := listed(t, s, c)
		require.Equal(t, needed, left[len(left)-1], other)
		segments, err := s.Segments(ctx, c)
		require.NoError(t, err)
		require.Equal(t, needed.Applied, segments[0].After, other)
	}
}
