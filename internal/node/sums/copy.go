package sums

import (
	"context"
	"errors"
	"io"
	"os"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable/budget"
	"requorum/internal/node/boltfile"
)

// Copy is one commit, on its way to a joiner. Each end reads it once, and proves it as it does so.
type Copy struct{ of snapshot }

// Copy returns the database as it is now. The caller closes it.
func (b *Backend) Copy() Copy { return Copy{b.snapshot()} }

// State is what Unpack must be told.
func (c Copy) State() boltfile.State { return c.of.state }

// Order says how the key rows of a copy come. The zero value is the order of their revisions, which is all that release 0.1 knows.
type Order struct {
	// Swept, unless zero, says that they come in the order of the source's file. It is a compaction that had ended there.
	Swept fleet.Revision
}

// OfFile reports whether the rows come in the file's order.
func (o Order) OfFile() bool { return o.Swept != 0 }

// mostlyCached is the share of a file that must be in memory for a walk of its tree to keep up with a cloud disk.
// The rest is read a page at a time, at a tenth of the speed.
const mostlyCached = 0.9

// BestOrder is that of the revisions where it costs nothing, since the joiner's file then lies in that order too.
// It costs nothing in a file that is in memory, or in one whose pages no compaction has scattered.
func (c Copy) BestOrder() Order {
	if cached, err := c.of.file().Cached(); err == nil && cached >= mostlyCached {
		return Order{}
	}
	return c.OrderOfFile()
}

// OrderOfFile is that of the revisions too, if no compaction has ended yet.
func (c Copy) OrderOfFile() Order { return Order{c.of.swept} }

// Send writes what Unpack reads. It keeps to its class's share of the disk.
func (c Copy) Send(w io.Writer, order Order, class diskshare.Class) error {
	f := c.of.file()
	if order.OfFile() {
		defer f.FromDisk()()
		f.OnRead = budget.ReadDirectly(class)
	} else {
		f.ReadAhead, f.OnRead = true, budget.Read(class).Pass
	}
	f.OnNode = func(pages []byte) error {
		if _, err := w.Write(pages); err != nil {
			return errors.Join(err, context.Canceled) // which is no fault of the database
		}
		return nil
	}
	return c.of.proveBy(context.Background(), f, func(s *scan) { s.inKeyOrder = !order.OfFile() })
}

// Close lets its pages be used again.
func (c Copy) Close() {
	_ = c.of.Close() // it only read
}

// Unpack proves a copy while it arrives, indexes it for indexDir unless that is empty, and writes its file to out. That is
// whole once the head has been written over its start. The pieces are for passing the copy on.
func Unpack(state boltfile.State, order Order, in io.Reader, out io.Writer, indexDir string, piece func(boltfile.Piece)) (t *Table, head []byte, _ error) {
	f, err := boltfile.Arriving(state, in, out, piece)
	if err != nil {
		return nil, nil, err
	}
	s, err := beginScan(f, required)
	if err != nil {
		return nil, nil, err
	}
	s.inKeyOrder = !order.OfFile()
	f.LeavesStay() // an install changes no key
	t, err = s.finishIndexed(indexDir)
	if err != nil {
		return nil, nil, err
	}
	t.digest.Free = 0 // the free pages were left behind
	head, err = f.Finish(s.buckets)
	return t, head, err
}

// Proved spares the file that Unpack has written another reading, if it is the next snapshot to be received.
func (g *Guard) Proved(file os.FileInfo, t *Table) { g.unpacked.Store(&proof{file, t}) }

// proofOf reads a snapshot's file, unless that is the very one which was proved as it arrived.
func (g *Guard) proofOf(path string) (proof, error) {
	p := g.unpacked.Swap(nil)
	if now, err := os.Stat(path); err == nil && p != nil && os.SameFile(now, p.file) && now.ModTime().Equal(p.file.ModTime()) {
		return *p, nil
	}
	return prove(path, demandOf(path), g.IndexDir)
}
