package mirrored

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/saves"
)

// Volume is how a member that is starting takes what a mirror has more than it.
type Volume interface {
	// Fetch opens a mirror's entries that follow after, up to last, as saves.WriteTail frames them.
	Fetch(ctx context.Context, address string, ref mirror.Ref, after, last fleet.Position) (io.ReadCloser, error)
	// Changes finds the changes of membership among a save's entries.
	Changes(mirror.Save) ([]fleet.LoggedChange, error)
	// Keep syncs a save, and gives it to Raft.
	Keep(mirror.Save) error
}

// topUpFromAll finishes on the volume the saves that only a mirror has (rule 12). One whose saves can't be had is
// marked as ahead. It is called with the lock held, and lets go of it meanwhile. An error is the volume's.
func (s *Set) topUpFromAll(ctx context.Context) error {
	for {
		i := slices.IndexFunc(s.links, func(l *link) bool { return l.more != nil })
		if i < 0 {
			return nil
		}
		l := s.links[i]
		err := s.topUp(ctx, l)
		l.more = nil
		s.moved.Broadcast()
		if err != nil {
			return err
		}
	}
}

func (s *Set) topUp(ctx context.Context, l *link) error {
	theirs, address := *l.more, l.address
	if !s.state.Outrun(theirs) { // another mirror had as much
		return nil
	}
	save, last, possible := s.state.TopUp(theirs)
	if !possible {
		l.ahead = true
		return nil
	}
	s.mu.Unlock()
	save, err := s.fetch(ctx, address, l.Ref, save, last)
	s.mu.Lock()
	if err != nil {
		l.ahead = true
		slog.Warn("a mirror has more than the volume, and can't be read", "mirror", l.ID, "error", err)
		return nil
	}
	slog.Info("the volume is topped up from its mirror", "mirror", l.ID, "from", s.state.Log.Last, "to", last)
	s.state = s.state.Apply(save)
	s.send(save)
	s.mu.Unlock()
	defer s.mu.Lock()
	return s.config.Volume.Keep(save)
}

// fetch gives a save its entries, up to last.
func (s *Set) fetch(ctx context.Context, address string, ref mirror.Ref, save mirror.Save, last fleet.Position) (mirror.Save, error) {
	if save.After == last {
		return save, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silent := time.AfterFunc(answerWait, cancel)
	defer silent.Stop()
	tail, err := s.config.Volume.Fetch(ctx, address, ref, save.After, last)
	if err != nil {
		return save, err
	}
	defer tail.Close()
	for part, err := range saves.ReadTail(tail, save.After, last) {
		if err != nil {
			return save, err
		}
		silent.Reset(answerWait)
		save.Entries = append(save.Entries, part.Entries...)
	}
	save.Changes, err = s.config.Volume.Changes(save)
	return save, err
}
