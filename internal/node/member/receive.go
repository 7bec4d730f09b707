package member

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"requorum/internal/core/diskshare"
	"requorum/internal/durable"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

// findAfter is how much of a snapshot is read before its file is looked for. etcd has made that by then.
const findAfter = 1 << 20

// arrivingSnapshot counts a snapshot as etcd reads it, and sends etcd's file to the disk meanwhile.
type arrivingSnapshot struct {
	io.ReadCloser
	count *atomic.Int64
	// pattern matches etcd's file, and earlier are those that matched before this one was made.
	pattern string
	earlier []string
	read    int64
	// file is a descriptor of its own, so etcd's sync still sees any error.
	file    *os.File
	trickle *durable.Trickle
}

func newArrivingSnapshot(body io.ReadCloser, snapDir string, count *atomic.Int64) *arrivingSnapshot {
	s := &arrivingSnapshot{ReadCloser: body, count: count, pattern: filepath.Join(snapDir, etcddir.Arriving)}
	s.earlier, _ = filepath.Glob(s.pattern) // with a bad pattern, the copy is only not paced
	return s
}

func (s *arrivingSnapshot) Read(p []byte) (int, error) {
	if s.file != nil {
		if info, err := s.file.Stat(); err == nil {
			if err := s.trickle.Reached(info.Size()); errors.Is(err, durable.ErrNoRoom) { // etcd's sync reports any other
				s.count.Store(0)
				return 0, err
			}
		}
	}
	n, err := s.ReadCloser.Read(p)
	s.count.Add(int64(n))
	if err != nil && !errors.Is(err, io.EOF) {
		s.count.Store(0)
	}
	s.read += int64(n)
	if s.read >= findAfter && s.read-int64(n) < findAfter {
		s.find()
	}
	return n, err
}

func (s *arrivingSnapshot) find() {
	now, _ := filepath.Glob(s.pattern)
	if i := slices.IndexFunc(now, func(path string) bool { return !slices.Contains(s.earlier, path) }); i >= 0 {
		if f, err := os.Open(now[i]); err == nil {
			s.file, s.trickle = f, durable.NewTrickle(f, diskshare.Awaited)
		}
	}
}

func (s *arrivingSnapshot) end() {
	if s.file != nil {
		s.file.Close()
	}
}

// transferSilence is when a snapshot counts as given up. A sender that dies may leave its connection open.
const transferSilence = 5 * time.Second

// transfer is when a part of a snapshot last arrived, or zero once that has ended.
type transfer struct{ last atomic.Int64 }

func (t *transfer) of(body io.ReadCloser) io.ReadCloser { return transferBody{body, t} }
func (t *transfer) end()                                { t.last.Store(0) }

func (t *transfer) underWay(now api.Uptime) bool {
	last := api.Uptime(t.last.Load())
	return last != 0 && now.Sub(last) < transferSilence
}

type transferBody struct {
	io.ReadCloser
	of *transfer
}

func (b transferBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.of.last.Store(int64(api.Now()))
	}
	return n, err
}
