package sums

import (
	"context"
	"errors"
	"io"
	"os"

	"requorum/internal/node/boltfile"
)

// Copy is one commit, on its way to a joiner. Each end reads it once, and proves it as it does so.
type Copy struct{ of snapshot }

// Copy returns the database as it is now. The caller closes it.
func (b *Backend) Copy() Copy { return Copy{b.snapshot()} }

// State is what Unpack must be told.
func (c Copy) State() boltfile.State { return c.of.state }

// Send writes what Unpack reads.
func (c Copy) Send(w io.Writer) error {
	f := c.of.file()
	f.OnNode = func(pages []byte) error {
		if _, err := w.Write(pages); err != nil {
			return errors.Join(err, context.Canceled) // which is no fault of the database
		}
		return nil
	}
	return c.of.prove(context.Background(), f)
}

// Close lets its pages be used again.
func (c Copy) Close() {
	_ = c.of.Close() // it only read
}

// Unpack proves a copy while it arrives, shows each row of its key bucket, and writes its file to out. That is
// whole once the head has been written over its start. The pieces are for passing the copy on.
func Unpack(state boltfile.State, in io.Reader, out io.Writer, show func(revision, value []byte), piece func(boltfile.Piece)) (t *Table, head []byte, _ error) {
	f, err := boltfile.Arriving(state, in, out, piece)
	if err != nil {
		return nil, nil, err
	}
	s, err := beginScan(f, required)
	if err != nil {
		return nil, nil, err
	}
	s.show = show
	f.LeavesStay() // an install changes no key
	t, err = s.finish()
	if err != nil {
		return nil, nil, err
	}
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
	return prove(path, demandOf(path))
}
