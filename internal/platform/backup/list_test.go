package backup

import (
	"context"
	"testing"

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
		require.NoError(t, s.Prune(t.Context(), c, 1))
	}})}
	defer reader.Close()
	newest, err := reader.Newest(t.Context(), c)
	require.NoError(t, err)
	require.Equal(t, &successor, newest)
}
