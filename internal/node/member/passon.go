package member

import (
	"context"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
)

// A joiner passes its copy on to the next while it arrives. So a cluster with one voter gets all of its
// databases in the time of one copy, and that voter's disk and link carry only one.

// passOnFor is how late the next may ask. Its copy is that much older, and the leader's log must still reach it.
const passOnFor = time.Minute

// arrival is a copy that is being written, as the next joiner needs it.
type arrival struct {
	heading copyHeading
	path    string
	began   time.Time
	written atomic.Int64

	mu     sync.Mutex
	pieces []boltfile.Piece
	ended  bool
	err    error
	// passed is made when the next joiner asks, and closed when it needs the file no more.
	passed chan struct{}
}

func (a *arrival) add(piece boltfile.Piece) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pieces = append(a.pieces, piece)
	if a.passed == nil && time.Since(a.began) > passOnFor {
		a.pieces = nil
	}
}

func (a *arrival) end(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ended, a.err = true, err
}

var errNothingToPassOn = fleet.Refuse(fleet.Busy, "the copy that this member receives can't be passed on now")

// passOn may be called once. Its copy ends well only if this one does.
func (a *arrival) passOn() (none outgoing, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended || a.passed != nil || time.Since(a.began) > passOnFor {
		return none, errNothingToPassOn
	}
	file, err := os.Open(a.path)
	if err != nil {
		return none, err
	}
	a.passed = make(chan struct{})
	return outgoing{a.heading, func(w io.Writer) error { return a.replay(file, w) }, func(error) {
		file.Close()
		close(a.passed)
	}}, nil
}

func (a *arrival) replay(file *os.File, w io.Writer) error {
	buffer := make([]byte, partBytes)
	for {
		piece, err := a.next()
		if piece == nil {
			return err
		}
		if _, err := w.Write(piece.Bytes); err != nil {
			return err
		}
		if _, err := io.CopyBuffer(w, io.NewSectionReader(file, piece.At, piece.Length), buffer); err != nil {
			return err
		}
	}
}

// next waits for a piece to be in the file. It returns none at the end.
func (a *arrival) next() (piece *boltfile.Piece, err error) {
	err = pace.Poll(context.Background(), func() (bool, error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.err == nil && len(a.pieces) > 0 && a.pieces[0].At+a.pieces[0].Length <= a.written.Load() {
			piece, a.pieces = new(a.pieces[0]), a.pieces[1:]
		}
		return piece != nil || a.ended, a.err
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
