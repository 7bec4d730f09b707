package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"requorum/internal/core/fleet"
)

// A fleet writes under its own ID and its own clusters' UIDs, so two fleets can share a store. A copy of a fleet has
// the same ID and UIDs, and only its installation differs. So the store names the one installation that may write.
// The name is in an object's key: one listing shows it, and if two installations claim at once, both see two and stop.

const (
	ownerPrefix, ownerSuffix = "owner-", ".txt"
	// ownerTrusted is how long a writer goes on without looking again.
	ownerTrusted = time.Minute
)

// ErrNotOwner is why a copy of a fleet writes nothing, and nor does an original that a copy has replaced.
var ErrNotOwner = errors.New("another installation of this fleet owns its part of the backup store")

// writer is who a process writes as.
type writer struct {
	fleet        fleet.ID
	installation func(context.Context) string

	mu sync.Mutex
	// ownedAt is when the store last showed it as the only owner.
	ownedAt time.Time
	// claim is as lastClaim returns it.
	claim string
	// since is as OwnedSince returns it.
	since time.Time
}

func (w *writer) prefix() string { return operatorsPrefix(w.fleet) + ownerPrefix }

func (w *writer) key(ctx context.Context) string {
	return w.prefix() + url.PathEscape(w.installation(ctx)) + ownerSuffix
}

// WriteAs makes every write and deletion fail while another installation owns the fleet's part. Call it before any other method.
func (s *Store) WriteAs(id fleet.ID, installation string) {
	s.writer = &writer{fleet: id, installation: func(context.Context) string { return installation }}
}

func (s *Store) owners(ctx context.Context) ([]string, error) {
	w := s.writer
	objects, err := s.objects(ctx, w.prefix())
	if own := objects[w.key(ctx)]; own != nil {
		w.mu.Lock()
		w.since = own.ModTime
		w.mu.Unlock()
	}
	// The simulated store also lists the file of an upload that is under way.
	return slices.DeleteFunc(slices.Sorted(maps.Keys(objects)), func(key string) bool { return !strings.HasSuffix(key, ownerSuffix) }), err
}

// OwnedSince is when this installation's name was stored, as last listed. It changes after a claim, and after the store was
// emptied. What was stored only once must then be stored again.
func (s *Store) OwnedSince() (never time.Time) {
	if s.writer == nil {
		return never
	}
	s.writer.mu.Lock()
	defer s.writer.mu.Unlock()
	return s.writer.since
}

// MayWrite refuses as a write would, while the store is another's.
func (s *Store) MayWrite(ctx context.Context) error { return s.checkOwner(ctx) }

// checkOwner lets anyone write a part that has no owner, as one of an earlier release has none.
func (s *Store) checkOwner(ctx context.Context) error { return s.checkOwnerWithin(ctx, ownerTrusted) }

// keepIfOwner follows the upload of a part of a history, and takes it back if the store has been claimed. So whatever
// stays was there before a claim ended, and the claimer's comparison sees it.
func (s *Store) keepIfOwner(ctx context.Context, keys ...string) error {
	err := s.checkOwnerWithin(ctx, 0)
	if errors.Is(err, ErrNotOwner) {
		for _, key := range keys {
			err = errors.Join(err, s.removeObject(context.WithoutCancel(ctx), key))
		}
	}
	return err
}

func (s *Store) checkOwnerWithin(ctx context.Context, trusted time.Duration) error {
	w := s.writer
	if s.foreign {
		return ErrNotOwner
	} else if w == nil {
		return nil
	} else if err := s.checkClaim(ctx); err != nil {
		return err
	}
	w.mu.Lock()
	ownedAt, asked := w.ownedAt, time.Now()
	w.mu.Unlock()
	if asked.Sub(ownedAt) < trusted {
		return nil
	}
	// A claim deletes the former owner's object. So one that was the only owner needs no listing, which an upload would wait for.
	if !ownedAt.IsZero() {
		if own, err := s.attributes(ctx, w.key(ctx)); err == nil && own.Size > 0 {
			w.mu.Lock()
			defer w.mu.Unlock()
			if w.ownedAt.Equal(ownedAt) { // or a listing has said otherwise meanwhile
				w.ownedAt = asked
			}
			return nil
		}
	}
	_, err := s.isOwner(ctx)
	return err
}

// isOwner is false with no error if the fleet's part has no owner.
func (s *Store) isOwner(ctx context.Context) (bool, error) {
	w, asked := s.writer, time.Now()
	owners, err := s.owners(ctx)
	if err != nil || len(owners) == 0 {
		return false, err
	}
	own := w.key(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	if others := slices.DeleteFunc(owners, func(key string) bool { return key == own }); len(others) > 0 {
		w.ownedAt = time.Time{}
		return false, fmt.Errorf("%w, as %s shows, so this one writes nothing there. If the other will never run again, run `requorum store claim`", ErrNotOwner, strings.Join(others, " and "))
	}
	w.ownedAt = asked
	return true, nil
}

// Owns reports whether the store is marked, and shows this installation as the only owner just now.
func (s *Store) Owns(ctx context.Context) (bool, error) {
	if err := s.marked(ctx); err != nil {
		return false, err
	}
	return s.isOwner(ctx)
}

// Own makes this installation the owner of the fleet's part of a marked store, unless that has one.
func (s *Store) Own(ctx context.Context) error {
	if err := s.marked(ctx); err != nil {
		return err
	}
	if err := s.readClaims(ctx); err != nil {
		return err
	}
	if owned, err := s.isOwner(ctx); owned || err != nil {
		return err
	}
	return s.putOwner(ctx, "It was the first to use the store.")
}

// Claim marks the place, and takes the fleet's part from any other owner. The store keeps why.
// The fleet's version decides whether the clusters' backups then go on in new branches.
func (s *Store) Claim(ctx context.Context, why string, v fleet.Version) error {
	// The owner comes first, so that no copy finds a mark and a part that is free.
	if err := s.putOwner(founding(ctx), why); err != nil {
		return err
	}
	owners, err := s.owners(ctx)
	if err != nil {
		return err
	}
	former := slices.DeleteFunc(owners, func(key string) bool { return key == s.writer.key(ctx) })
	if len(former) > 0 {
		if err := s.noteTakeover(founding(ctx), why, v); err != nil {
			return err
		}
	}
	for _, key := range former {
		err = errors.Join(err, s.removeObject(ctx, key))
	}
	if err != nil {
		return err
	}
	if _, err := s.isOwner(ctx); err != nil {
		return err
	}
	if err := s.Mark(ctx); err != nil {
		return err
	}
	return s.noteClaim(ctx, why)
}

func (s *Store) putOwner(ctx context.Context, why string) error {
	text := fmt.Sprintf("Since %s, only the installation in this file's name writes this fleet's backups. %s\n", time.Now().UTC().Format(time.RFC3339), why)
	return s.send(ctx, s.writer.key(ctx), strings.NewReader(text), int64(len(text)))
}
