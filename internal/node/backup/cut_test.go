package backup

import (
	"context"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
)

// cutting is a bucket whose first reply for each range breaks off after a byte.
type cutting struct {
	late
	asked sync.Map
}

func (c *cutting) NewRangeReader(ctx context.Context, key string, from, n int64, _ *driver.ReaderOptions) (driver.Reader, error) {
	r, err := c.from.NewRangeReader(ctx, key, from, n, nil)
	if _, again := c.asked.LoadOrStore([2]int64{from, n}, nil); again {
		return lateReader{r}, err
	}
	return cutReader{lateReader{r}}, err
}

type cutReader struct{ lateReader }

func (r cutReader) Read(p []byte) (int, error) {
	n, _ := r.lateReader.Read(p[:1])
	return n, io.ErrUnexpectedEOF
}

func TestAReplyThatBreaksOffIsReadAgain(t *testing.T) {
	s, content := open(t, t.TempDir()), []byte("twenty bytes of data")
	require.NoError(t, s.write(t.Context(), "object", content))
	flaky := &Store{bucket: blob.NewBucket(&cutting{late: late{from: s.bucket}})}
	defer flaky.Close()
	ranged, err := io.ReadAll(flaky.readRanges(t.Context(), "object", 20, 5))
	require.NoError(t, err)
	require.Equal(t, content, ranged)
	whole, err := flaky.readAll(t.Context(), "object")
	require.NoError(t, err)
	require.Equal(t, content, whole)
}
