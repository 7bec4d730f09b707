package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// A store that a fleet has moved from keeps its mark and its owner. So each claim leaves an object that is named
// for its time, operators tell agents the newest, and an agent writes to no store that lacks it.

const claimPrefix, claimName = "claim-", "20060102T150405.000000000Z.txt"

// ErrMoved is why a machine that still has the old store's URL writes nothing.
var ErrMoved = errors.New("the operators use another backup store")

func (w *writer) claims() string { return operatorsPrefix(w.fleet) + claimPrefix }

// lastClaim is the newest that the store has shown, or empty.
func (w *writer) lastClaim() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.claim
}

func (s *Store) noteClaim(ctx context.Context, why string) error {
	if err := s.write(ctx, s.writer.claims()+time.Now().UTC().Format(claimName), []byte(why+"\n")); err != nil {
		return err
	}
	return s.readClaims(ctx)
}

func (s *Store) readClaims(ctx context.Context) error {
	w := s.writer
	claim, err := s.newestTimed(ctx, w.claims())
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.claim = claim
	return nil
}

// newestTimed returns what follows a prefix in the newest key that is named for its time, or nothing.
func (s *Store) newestTimed(ctx context.Context, prefix string) (string, error) {
	objects, err := s.objects(ctx, prefix)
	return objects.newestTimed(prefix), err
}

func (l listing) newestTimed(prefix string) (newest string) {
	for key := range l {
		name := strings.TrimPrefix(key, prefix)
		if _, err := time.Parse(claimName, name); err == nil {
			newest = max(newest, name)
		}
	}
	return newest
}

func (w *writer) takeovers() string { return operatorsPrefix(w.fleet) + "taken-over-" }

// noteTakeover says that the store is being taken from another installation. The plain note comes last, so whoever
// sees that can tell what kind of takeover it is.
func (s *Store) noteTakeover(ctx context.Context, why string, v fleet.Version) error {
	name := time.Now().UTC().Format(claimName)
	prefixes := []string{s.writer.strictTakeovers(), s.writer.takeovers()}
	if v >= fleet.Version02 { // release 0.1 can't read the names of a branch
		prefixes = slices.Insert(prefixes, 0, s.writer.branchingTakeovers())
	}
	for _, prefix := range prefixes {
		if err := s.send(ctx, prefix+name, strings.NewReader(why), int64(len(why))); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) strictTakeovers() string { return w.takeovers() + "strictly-" }

func (w *writer) branchingTakeovers() string { return w.takeovers() + "branching-" }

// branchingTakeover returns the name of the last takeover if that begins branches, and how many have.
func (s *Store) branchingTakeover(ctx context.Context) (last string, count Branch, _ error) {
	if s.writer == nil {
		return "", 0, nil
	}
	notes, err := s.objects(ctx, s.writer.takeovers())
	if last = notes.newestTimed(s.writer.takeovers()); notes[s.writer.branchingTakeovers()+last] == nil {
		return "", 0, err
	}
	for key := range notes {
		if name, plain := strings.CutPrefix(key, s.writer.takeovers()); plain && notes[s.writer.branchingTakeovers()+name] != nil {
			count++
		}
	}
	return last, count, err
}

// WasTakenOverStrictly is false if an earlier release made the last takeover. That passed any snapshot on its term
// and index, and has let the clusters serve since.
func (s *Store) WasTakenOverStrictly(ctx context.Context) (bool, error) {
	takeover, err := s.newestTimed(ctx, s.writer.takeovers())
	if takeover == "" {
		return false, err
	}
	notes, err := s.objects(ctx, s.writer.strictTakeovers()+takeover)
	return len(notes) > 0, err
}

// WasTakenOver reports whether that has ever happened.
func (s *Store) WasTakenOver(ctx context.Context) (bool, error) {
	takeover, err := s.newestTimed(ctx, s.writer.takeovers())
	return takeover != "", err
}

// checkClaim fails if an agent's store is not the one that its operators last claimed.
func (s *Store) checkClaim(ctx context.Context) error {
	if s.operators == nil {
		return nil
	}
	theirs := s.operators.Grant(ctx).Claim
	if s.writer.lastClaim() >= theirs {
		return nil
	}
	if err := s.readClaims(ctx); err != nil || s.writer.lastClaim() >= theirs {
		return err
	}
	return fmt.Errorf("%w, since %s lacks their %s: give this machine the operators' URL", ErrMoved, s.name, s.writer.claims()+theirs)
}
