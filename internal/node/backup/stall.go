package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"gocloud.dev/blob"
)

const (
	// stallLimit is how long a call to the store may make no progress. One that makes some has no limit.
	stallLimit = 30 * time.Second
	// looks is how often a call is looked at in that time. They are counted, so a pause of this process is no stall.
	looks = 30
	// slowestSync is how many bytes a store must make durable in a second, once it has a whole object.
	slowestSync = 10 << 20
	// Up to maxBuffered bytes of a request leave the sockets' buffers unseen, at slowestLink bytes a second or more.
	maxBuffered, slowestLink = 8 << 20, 64 << 10
	// A reply drips if it brings under slowestReply bytes a second for two stall limits.
	slowestReply = 1 << 10
)

var errDrips = errors.New("the backup store's reply drips")

// threads bounds the calls to directories. One to a mount that hangs can't be ended, and keeps its thread.
var threads = make(chan struct{}, 1024)

// progress is what a call shows of itself to whoever waits for it.
type progress struct {
	moved atomic.Bool
	// elsewhere counts its waits for something other than the store.
	elsewhere atomic.Int32
	// syncing is the size of the object that it has sent in full.
	syncing atomic.Int64
	// unanswered is how much it has sent since the last reply.
	unanswered atomic.Int64
	// received is how much of a download has come since it was last checked for dripping.
	received atomic.Int64
	// tag is the ETag of the last reply.
	tag atomic.Value
}

// unseen is how long it may progress without showing it.
func (p *progress) unseen() time.Duration {
	return time.Duration(p.syncing.Load()/slowestSync+min(p.unanswered.Load(), maxBuffered)/slowestLink) * time.Second
}

// tagged reports whether the last reply had an MD5 for its tag, as S3 gives to an upload in one part.
func (p *progress) tagged(md5 []byte) bool { return p.tag.Load() == fmt.Sprintf(`"%x"`, md5) }

type (
	progressKey  struct{}
	impatientKey struct{}
)

// untilBrisk begins a download again if it drips, since that may be the fault of one connection. The last try
// takes as long as it needs, so a store that is slow for all still gives the object.
func untilBrisk[T any](ctx context.Context, read func(context.Context) (T, error)) (got T, err error) {
	for try := range maxDownloads {
		if got, err = read(context.WithValue(ctx, impatientKey{}, try < maxDownloads-1)); !errors.Is(err, errDrips) {
			break
		}
	}
	return got, err
}

// watched makes a call to the store, and gives it up if it stalls or ctx ends. The call may outlast that,
// so it must hand over what it finds only through its result.
func watched[T any](ctx context.Context, s *Store, call func(context.Context, *progress) (T, error)) (none T, _ error) {
	type result struct {
		value T
		err   error
	}
	p, done := &progress{}, make(chan result, 1)
	ctx, cancel := context.WithCancel(context.WithValue(ctx, progressKey{}, p))
	defer cancel()
	go func() {
		if s.dir != "" {
			select {
			case threads <- struct{}{}:
				defer func() { <-threads }()
			case <-ctx.Done():
			}
		}
		if ctx.Err() == nil {
			value, err := call(ctx, p)
			done <- result{value, err}
		}
	}()
	limit := cmp.Or(s.stallLimit, stallLimit)
	ticker := time.NewTicker(limit / looks)
	defer ticker.Stop()
	impatient, _ := ctx.Value(impatientKey{}).(bool)
	for quiet, waited := time.Duration(0), time.Duration(0); ; {
		select {
		case r := <-done:
			return r.value, r.err
		case <-ctx.Done():
			return none, ctx.Err()
		case <-ticker.C:
		}
		quiet += limit / looks
		if p.moved.Swap(false) || p.elsewhere.Load() > 0 {
			quiet = 0
		} else if quiet >= limit+p.unseen() {
			return none, fmt.Errorf("the backup store %s hangs: a call to it made no progress for %s", s.name, quiet)
		}
		if !impatient || s.dir != "" || p.elsewhere.Load() > 0 {
			continue
		}
		waited += limit / looks
		if waited >= 2*limit {
			if float64(p.received.Swap(0)) < slowestReply*waited.Seconds() {
				return none, errDrips
			}
			waited = 0
		}
	}
}

// aside runs a read or a write whose time is not the store's.
func (p *progress) aside(transfer func([]byte) (int, error), buf []byte) (int, error) {
	p.elsewhere.Add(1)
	defer p.elsewhere.Add(-1)
	defer p.moved.Store(true)
	return transfer(buf)
}

// source is the content of an upload.
type source struct {
	io.Reader
	*progress
	size int64
}

func (s source) Read(buf []byte) (int, error) {
	n, err := s.aside(s.Reader.Read, buf)
	if err == io.EOF { //nolint:errorlint // A reader never wraps its end.
		s.syncing.Store(s.size)
	}
	return n, err
}

// sink takes a download.
type sink struct {
	io.Writer
	*progress
}

func (s sink) Write(buf []byte) (int, error) {
	s.received.Add(int64(len(buf)))
	return s.aside(s.Writer.Write, buf)
}

// readRange streams length bytes of an object, or the rest if that is negative. Its reads give any error.
func (s *Store) readRange(ctx context.Context, key string, offset, length int64) io.ReadCloser {
	out, pipe := io.Pipe()
	go func() {
		_, err := watched(ctx, s, func(ctx context.Context, p *progress) (int64, error) {
			in, err := s.bucket.NewRangeReader(ctx, key, offset, length, nil)
			if err != nil {
				return 0, err
			}
			defer in.Close()
			return io.Copy(sink{pipe, p}, in)
		})
		pipe.CloseWithError(err)
	}()
	return out
}

func (s *Store) readAll(ctx context.Context, key string) ([]byte, error) {
	return untilUncut(ctx, func(ctx context.Context) ([]byte, error) { return io.ReadAll(s.readRange(ctx, key, 0, -1)) })
}

func (s *Store) attributes(ctx context.Context, key string) (*blob.Attributes, error) {
	return watched(ctx, s, func(ctx context.Context, _ *progress) (*blob.Attributes, error) { return s.bucket.Attributes(ctx, key) })
}
