package member

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/durable/budget"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
)

// A joiner passes its copy on to the next while it arrives. So a cluster with one voter gets all of its
// databases in the time of one copy, and that voter's disk and link carry only one.

// arrival is a copy that is being written, as the next joiner needs it.
type arrival struct {
	heading copyHeading
	path    string
	written atomic.Int64
	// side has the nodes that will not lie in the file as they came. They are a hundredth of it, which is too much for memory.
	side     *os.File
	sideRoom *durable.Trickle

	mu     sync.Mutex
	pieces []keptPiece
	// unkept is why some piece is missing. That does no harm to this member's own copy.
	unkept error
	ended  bool
	err    error
	// passed is made when the next joiner asks, and closed when it needs the file no more.
	passed chan struct{}
}

// keptPiece is so many bytes of the side file, and then a range of the copy's.
type keptPiece struct{ sideBytes, at, length int64 }

// newArrival is for a copy that is written to that path. The caller ends it.
func newArrival(heading copyHeading, path string, class diskshare.Class) *arrival {
	a := &arrival{heading: heading, path: path}
	a.side, a.unkept = os.CreateTemp(filepath.Dir(path), "tmp") // a boot deletes these
	a.sideRoom = durable.NewTrickle(a.side, class)
	return a
}

// add is called by one goroutine, which alone sets unkept.
func (a *arrival) add(piece boltfile.Piece) {
	err := a.unkept
	if err == nil && len(piece.Bytes) > 0 {
		_, err = a.sideRoom.Write(piece.Bytes)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unkept = err; err == nil {
		a.pieces = append(a.pieces, keptPiece{int64(len(piece.Bytes)), piece.At, piece.Length})
	}
}

func (a *arrival) end(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ended, a.err = true, err
	if a.side != nil {
		a.side.Close() // first, since an agent kills a member that has a deleted file open for writing
		_ = os.Remove(a.side.Name())
	}
}

var errNothingToPassOn = fleet.Refuse(fleet.Busy, "the copy that this member receives can't be passed on now")

// passOn may be called once. Its copy ends well only if this one does.
func (a *arrival) passOn() (none outgoing, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended || a.passed != nil || a.unkept != nil {
		return none, errNothingToPassOn
	}
	file, err := os.Open(a.path)
	side, sideErr := os.Open(a.side.Name())
	closeBoth := func() {
		file.Close()
		side.Close()
	}
	if err := errors.Join(err, sideErr); err != nil {
		closeBoth()
		return none, err
	}
	a.passed = make(chan struct{})
	return outgoing{a.heading, func(w io.Writer, class diskshare.Class) error { return a.replay(file, side, w, budget.Read(class)) }, func(error) {
		closeBoth()
		close(a.passed)
	}}, nil
}

func (a *arrival) replay(file, side *os.File, w io.Writer, reading *budget.Reading) error {
	buffer := make([]byte, partBytes)
	for {
		piece, err := a.next()
		if piece == nil {
			return err
		}
		for _, part := range []io.Reader{io.LimitReader(side, piece.sideBytes), io.NewSectionReader(file, piece.at, piece.length)} {
			if _, err := io.CopyBuffer(w, part, buffer); err != nil {
				return err
			}
		}
		reading.Pass(int(piece.sideBytes + piece.length))
	}
}

// next waits for a piece to be in the file. It returns none at the end.
func (a *arrival) next() (piece *keptPiece, err error) {
	err = pace.Poll(context.Background(), func() (bool, error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.err == nil && a.unkept == nil && len(a.pieces) > 0 && a.pieces[0].at+a.pieces[0].length <= a.written.Load() {
			piece, a.pieces = new(a.pieces[0]), a.pieces[1:]
		}
		return piece != nil || a.ended, cmp.Or(a.err, a.unkept)
	})
	return piece, err
}

// keepPages stops the database that the file has become from using any page again that the next joiner has yet to get.
func (a *arrival) keepPages(db *sums.Backend) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.passed != nil {
		kept := db.Copy()
		go func() {
			<-a.passed
			kept.Close()
		}()
	}
}
