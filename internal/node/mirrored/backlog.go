package mirrored

import (
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// A new mirror may be meant to reach far back, for an archive or a volume that lags. Neither a serving
// member nor the other mirrors on its keeper's disk wait for that. A generation that has yet to open does, since
// its writes could not be recovered from a mirror that meets no base.

const (
	// A backlog goes in pieces, one each pieceEvery at most. That is 8 ms of a cloud disk, and half of its speed.
	pieceBytes, pieceEvery = 1 << 20, 16 * time.Millisecond
	// The member writes on meanwhile. It begins to wait for a mirror that has not caught up in so many rounds.
	backlogRounds = 3
	// Before a generation opens, piecesAhead may be on their way, so that the network and the keeper's disk work side by side.
	piecesAhead = 4
)

// dialogue sends a link's saves until it is aligned.
type dialogue struct {
	write      func(mirror.Save) error
	readAnswer func() error
	unanswered int
	// Answers are read as they come, one at a time, so that a keeper never waits to give one.
	reading sync.Mutex
	answers chan error
}

// send returns once no more than so many saves await their answers.
func (d *dialogue) send(save mirror.Save, ahead int) error {
	if err := d.write(save); err != nil {
		return err
	}
	d.unanswered++
	go func() {
		d.reading.Lock()
		defer d.reading.Unlock()
		d.answers <- d.readAnswer()
	}()
	return d.await(ahead)
}

func (d *dialogue) exchange(save mirror.Save) error { return d.send(save, 0) }

func (d *dialogue) await(left int) error {
	for ; d.unanswered > left; d.unanswered-- {
		if err := <-d.answers; err != nil {
			return err
		}
	}
	return nil
}

// sendBacklog brings a mirror that does not bind to within a piece of the committed entries, and returns what it then has.
func (s *Set) sendBacklog(l *link, theirs mirror.Hello, opened bool, talk *dialogue) (mirror.Hello, error) {
	exchange := talk.exchange
	if !opened {
		exchange = func(piece mirror.Save) error { return talk.send(piece, piecesAhead) }
	}
	for round := range backlogRounds {
		for goal := s.State().Hard.Commit; theirs.Log.Last.Index < goal; {
			began := time.Now()
			piece, found := s.nextPiece(l, theirs)
			if !found {
				return theirs, nil
			}
			var err error
			if theirs, err = s.sendPiece(l, theirs, piece, exchange); err != nil {
				return theirs, err
			}
			if round == 0 && opened {
				time.Sleep(pieceEvery - time.Since(began))
			}
		}
	}
	return theirs, nil
}

// nextPiece leaves the last one to the alignment, and all of them if the member's saves wait for that.
func (s *Set) nextPiece(l *link, theirs mirror.Hello) (piece mirror.Save, found bool) {
	s.mu.Lock()
	piece, last, binds := s.trimmed().Align(theirs), s.settled(), l.binds
	s.mu.Unlock()
	if binds || piece.After.Index >= last {
		return piece, false
	}
	piece.Entries, _ = s.config.Log.Entries(piece.After.Index, last, pieceBytes) // the alignment meets any error again
	return piece, len(piece.Entries) > 0 && piece.Last().Index != last
}

// sendPiece sends committed entries that end before the member's log does, and returns what the mirror then has.
func (s *Set) sendPiece(l *link, theirs mirror.Hello, piece mirror.Save, exchange func(mirror.Save) error) (mirror.Hello, error) {
	end := piece.Last().Index
	piece.Hard.Commit = end
	piece.Changes = slices.DeleteFunc(slices.Clone(piece.Changes), func(c fleet.LoggedChange) bool { return c.Index > end })
	s.mu.Lock()
	l.aligning = sizeOf(piece)
	s.mu.Unlock()
	theirs.Hard, theirs.Log = piece.Hard, mirror.State{Log: theirs.Log}.Apply(piece).Log
	return theirs, exchange(piece)
}

// settled is the last committed entry that the log is sure to have. It needs the lock.
func (s *Set) settled() fleet.Index {
	return min(s.state.Hard.Commit, s.recent[s.count%window].After.Index)
}
