package sums

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/threads"
)

// snapshot is one commit, kept from being overwritten until it is closed. It outlives a defragmentation,
// which never writes to the file that it has replaced.
type snapshot struct {
	b *Backend
	// applied is an entry that it must reach. An old root page gives a whole, earlier commit.
	applied fleet.Index
	// swept is a compaction that has ended in it.
	swept fleet.Revision
	state boltfile.State
	// meta has its first pages, which later commits do overwrite.
	meta    []byte
	pages   *os.File
	release func() error
}

// Snapshot returns one that can't be written out in full unless it is sound. etcd uses it for a peer.
func (b *Backend) Snapshot() backend.Snapshot { return b.snapshot() }

func (b *Backend) snapshot() snapshot {
	b.closing.RLock()
	defer b.closing.RUnlock()
	if b.replaced.Load() {
		return b.inUse().snapshot()
	}
	swept := b.Heading().Swept // first, so that the commit has all of its deletions
	b.Backend.ForceCommit()
	b.mu.RLock()
	applied := b.digest.Applied
	b.mu.RUnlock()
	etcds := b.Backend.Snapshot()
	file, tx := etcdhooks.SnapshotFile(etcds)
	size := int64(tx.DB().Info().PageSize)
	meta := make(firstBytes, 0, boltfile.MetaPages*size)
	_, _ = tx.WriteTo(&meta) // which stops once it is full, before anything is read
	s := snapshot{b, applied, swept, boltfile.State{PageSize: size, Root: uint64(tx.Cursor().Bucket().Root()), Pages: uint64(tx.Size() / size), TxID: uint64(tx.ID())}, meta, file, etcds.Close}
	if own, done, err := b.files.share(file); err == nil { // or else a defragmentation waits for it
		end := etcdhooks.Unmap(etcds)
		s.pages, s.release = own, func() error { defer done(); return end() }
	}
	return s
}

// firstBytes fails when it has reached its capacity.
type firstBytes []byte

func (f *firstBytes) Write(p []byte) (int, error) {
	n := min(len(p), cap(*f)-len(*f))
	*f = append(*f, p[:n]...)
	if len(*f) == cap(*f) {
		return n, io.ErrShortWrite
	}
	return n, nil
}

func (s snapshot) Size() int64  { return s.state.Bytes() }
func (s snapshot) Close() error { return s.release() }

// Scrub checks every row as the disk has it, while reads and writes go on. It fails only if ctx ends.
func (b *Backend) Scrub(ctx context.Context) error { return b.ScrubAtPace(ctx, nil, nil) }

// ScrubAtPace is Scrub. It tells pace of the size of each read beforehand, and shows each key row, in no order. Either may be nil.
func (b *Backend) ScrubAtPace(ctx context.Context, pace func(bytes int), show func(key, value []byte)) error {
	s := b.beginSearch()
	f := s.file()
	defer f.FromDisk()()
	f.OnRead = pace
	err := s.proveBy(ctx, f, func(found *scan) { found.show = show })
	if err == nil {
		defer s.end(f)
	}
	return errors.Join(err, s.Close())
}

func (s snapshot) file() *boltfile.File { return boltfile.At(s.pages, s.state) }

func (s snapshot) prove(ctx context.Context, f *boltfile.File) error {
	return s.proveBy(ctx, f, func(*scan) {})
}

// proveBy lets its caller set the scan up before the keys are read.
func (s snapshot) proveBy(ctx context.Context, f *boltfile.File, setUp func(*scan)) error {
	found, err := beginScan(f, required)
	if err == nil && found.stored.Applied < s.applied {
		err = damaged("the database went back from entry %d to %d", s.applied, found.stored.Applied)
	}
	if err == nil {
		setUp(found)
		err = found.keys(ctx, nil)
	}
	if !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) {
		s.b.must(err) // a page that can't be read is no better
	}
	return err
}

// WriteTo proves the file while it sends it, so that the proof delays nothing. It holds back the last
// byte until the proof is done, and the pages that were sent are known to be those that were proved.
func (s snapshot) WriteTo(w io.Writer) (int64, error) { return s.writeProved(w, s.prove) }

func (s snapshot) writeProved(w io.Writer, prove func(context.Context, *boltfile.File) error) (int64, error) {
	defer threads.Toil(2)()
	f := s.file()
	proved := make([]uint32, f.Pages) // zero for a free page
	out := &holder{w: w, pageSize: f.PageSize, free: s.Size() - f.PageSize, sums: make([]uint32, f.Pages)}
	group, ctx := errgroup.WithContext(context.Background())
	f.OnPage = func(id uint64, page []byte) {
		proved[id] = crc32.Checksum(page, castagnoli)
		out.behind.Add(f.PageSize)
		out.proofAt.Store(int64(id) * f.PageSize)
		for out.behind.Load() > proofLead && ctx.Err() == nil {
			time.Sleep(proofRest)
		}
	}
	proofEnded := make(chan struct{})
	group.Go(func() error {
		defer close(proofEnded)
		defer out.proofAt.Store(s.Size())
		return prove(ctx, f)
	})
	group.Go(func() error {
		rest := io.NewSectionReader(s.pages, int64(len(s.meta)), s.Size())
		if _, err := io.CopyN(out, io.MultiReader(bytes.NewReader(s.meta), rest), s.Size()); err != nil {
			return err
		}
		return out.drip(proofEnded, dripEvery)
	})
	if err := group.Wait(); err != nil {
		return min(out.taken, out.free), err
	}
	for id, sum := range proved {
		if sum != 0 && sum != out.sums[id] {
			err := damaged("page %d of the database read differently from one moment to the next", id)
			s.b.fail(err)
			return out.free, err
		}
	}
	n, err := w.Write(out.held)
	return out.free + int64(n), err
}

// The proof and the stream both go through the file in its order, and keep within proofLead of each other. If either ran
// far ahead, a short page cache would have dropped its pages by the time that the other came to them.
const proofLead, proofRest = 16 << 20, 10 * time.Millisecond

// dripEvery is well within the 5 s after which a peer drops a silent connection. A page lasts for over an hour.
const dripEvery = time.Second

// holder sums each page of a stream, passes on its first free bytes, and keeps the rest.
type holder struct {
	w                     io.Writer
	pageSize, free, taken int64
	sums                  []uint32
	held                  []byte
	// behind is how many more bytes have been proved than taken.
	behind atomic.Int64
	// proofAt is the place in the file that the proof has come to.
	proofAt atomic.Int64
}

func (h *holder) Write(p []byte) (int, error) {
	for began := time.Now(); h.taken > h.proofAt.Load()+proofLead && time.Since(began) < dripEvery; {
		time.Sleep(proofRest)
	}
	h.behind.Add(-int64(len(p)))
	pass := min(max(h.free-h.taken, 0), int64(len(p)))
	for rest := p; len(rest) > 0; {
		id, n := h.taken/h.pageSize, min(h.pageSize-h.taken%h.pageSize, int64(len(rest)))
		h.sums[id] = crc32.Update(h.sums[id], castagnoli, rest[:n])
		rest, h.taken = rest[n:], h.taken+n
	}
	h.held = append(h.held, p[pass:]...)
	if pass > 0 {
		if n, err := h.w.Write(p[:pass]); err != nil {
			return n, err
		}
	}
	return len(p), nil
}

// drip passes on what is held a byte at a time, so that the receiver goes on waiting. It keeps the last byte.
func (h *holder) drip(until <-chan struct{}, every time.Duration) error {
	for len(h.held) > 1 {
		select {
		case <-until:
			return nil
		case <-time.After(every):
		}
		if _, err := h.w.Write(h.held[:1]); err != nil {
			return err
		}
		h.held, h.free = h.held[1:], h.free+1
	}
	return nil
}
