package world

import (
	"context"
	"io"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// burstBytes may pass at once. It is a few milliseconds' worth, enough to make up for late timers.
const burstBytes = 1 << 20

// Link is a limit on bytes a second, shared by the streams that cross it. It counts them too.
type Link struct {
	limiter *rate.Limiter
	Bytes   atomic.Int64
}

// NewLink returns a link with no limit.
func NewLink() *Link { return &Link{limiter: rate.NewLimiter(rate.Inf, burstBytes)} }

// At sets the link's rate; zero for no limit.
func (l *Link) At(bytesPerSecond float64) *Link {
	if bytesPerSecond == 0 {
		l.limiter.SetLimit(rate.Inf)
	} else {
		l.limiter.SetLimit(rate.Limit(bytesPerSecond))
	}
	return l
}

// Reader returns r as read across the link.
func (l *Link) Reader(ctx context.Context, r io.Reader) io.Reader { return throttled{ctx, l, r} }

type throttled struct {
	ctx  context.Context
	link *Link
	from io.Reader
}

func (t throttled) Read(p []byte) (int, error) {
	n, err := t.from.Read(p[:min(len(p), burstBytes)])
	t.link.Bytes.Add(int64(n))
	if err := t.link.limiter.WaitN(t.ctx, n); err != nil {
		return 0, err
	}
	return n, err
}
