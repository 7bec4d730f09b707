package backup

import (
	"bytes"
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
)

// dripEvery is just over the second between two looks at a download. If both fell in one instant of simulated time,
// the scheduler would decide whether a look finds the download busy with its byte, and so does not count.
const dripEvery = time.Second + time.Millisecond

// dripping is a bucket whose first few replies bring about a byte a second.
type dripping struct {
	late
	left atomic.Int32
}

func (d *dripping) NewRangeReader(ctx context.Context, key string, from, n int64, _ *driver.ReaderOptions) (driver.Reader, error) {
	r, err := d.from.NewRangeReader(ctx, key, from, n, nil)
	if d.left.Add(-1) < 0 {
		return lateReader{r}, err
	}
	return dripReader{lateReader{r}, ctx.Done()}, err
}

type dripReader struct {
	lateReader
	ended <-chan struct{}
}

func (r dripReader) Read(p []byte) (int, error) {
	select {
	case <-r.ended:
		return 0, context.Canceled
	case <-time.After(dripEvery):
		return r.lateReader.Read(p[:1])
	}
}

func TestAReplyThatDripsIsAskedForAgain(t *testing.T) {
	s, content := open(t, t.TempDir()), bytes.Repeat([]byte("x"), 2000)
	b, path := putAt(t, s, Cluster{"shop", "u"}, 1, 1, content), filepath.Join(t.TempDir(), "db")
	for drips, within := range map[int32]time.Duration{1: 65 * time.Second, maxDownloads: time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			bucket := &dripping{late: late{from: s.bucket}}
			slow := &Store{bucket: blob.NewBucket(bucket)}
			defer slow.Close()
			bucket.left.Store(drips)
			began := time.Now()
			require.NoError(t, slow.Fetch(t.Context(), b, path))
			require.Less(t, time.Since(began), within)

			bucket.left.Store(drips)
			began = time.Now()
			got, err := slow.readAll(t.Context(), b.Key)
			require.NoError(t, err)
			require.Equal(t, content, got)
			require.Less(t, time.Since(began), within)
		})
	}
}
