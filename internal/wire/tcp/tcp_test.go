package tcp

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// joined returns the outer ends of two connections that are joined.
func joined(ctx context.Context, t *testing.T) (a, b net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	pair := func() (outer, inner net.Conn) {
		outer, err := net.Dial("tcp", l.Addr().String())
		require.NoError(t, err)
		require.NoError(t, outer.SetDeadline(time.Now().Add(time.Minute)))
		t.Cleanup(func() { _ = outer.Close() })
		inner, err = l.Accept()
		require.NoError(t, err)
		return outer, inner
	}
	a, near := pair()
	b, far := pair()
	go Join(ctx, near, far)
	return a, b
}

// Each sender has gone before its last bytes are read.
func TestEveryByteReachesAReaderThatIsLate(t *testing.T) {
	var all sync.WaitGroup
	for range 4 {
		from, to := joined(t.Context(), t)
		sent := make([]byte, 16<<20+1)
		_, _ = rand.Read(sent)
		all.Go(func() {
			defer from.Close()
			_, err := from.Write(sent)
			assert.NoError(t, err)
		})
		all.Go(func() {
			time.Sleep(200 * time.Millisecond)
			got, err := io.ReadAll(to)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(sent, got))
		})
	}
	all.Wait()
}

func TestAJoinEndsWithItsContextThoughAWriteWaits(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	from, _ := joined(ctx, t)
	time.AfterFunc(200*time.Millisecond, end)
	_, err := io.Copy(from, rand.Reader)
	var failed net.Error
	require.ErrorAs(t, err, &failed)
	require.False(t, failed.Timeout())
}
