package ledger

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
)

// A copy of the ledger that lacks a decision passes for current unless two places hold a floor from after it
// (rule 17). So a decision whose loss could cost a write is shown to nobody until they do:
// not to its writer, not by Get and not in the cache.

// held is how far two places have the ledger.
type held struct {
	mu              sync.Mutex
	through, wanted int64
	// advanced is closed and replaced when through rises, and raised when wanted does.
	advanced, raised chan struct{}
	// hurry asks for the floors to be raised now.
	hurry chan struct{}
	// thin is set while no place can be spared.
	thin atomic.Bool
}

func newHeld() *held {
	return &held{advanced: make(chan struct{}), raised: make(chan struct{}), hurry: make(chan struct{}, 1)}
}

func (h *held) await(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		h.mu.Lock()
		reached, advanced, news := h.through >= revision, h.advanced, revision > h.wanted
		if news {
			close(h.raised)
			h.wanted, h.raised = revision, make(chan struct{})
		}
		h.mu.Unlock()
		if reached {
			return nil
		} else if news {
			h.ask()
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("a change takes effect once two places hold the ledger's floor, and they have yet to (see `requorum ledger status`): %w", ctx.Err())
		}
	}
}

// wantedAfter returns a channel that is closed once anyone has asked about a later decision, or perhaps sooner.
func (h *held) wantedAfter(revision int64) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.wanted <= revision {
		return h.raised
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}

func (h *held) reached() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.through
}

func (h *held) ask() {
	select {
	case h.hurry <- struct{}{}:
	default:
	}
}

// advance notes how far two places have the ledger, after a call that told one of them of the revision sent.
func (h *held) advance(through, sent int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if through > h.through {
		close(h.advanced)
		h.through, h.advanced = through, make(chan struct{})
	}
	if h.wanted > max(h.through, sent) {
		h.ask()
	}
}

// awaitPlaces tries the places first, if they may be too few for a decision. One that is on record and can't take
// effect stops the cache, and with that the ledger's leases for clusters that need no decision.
func (s *Store) awaitPlaces(ctx context.Context, r Record) error {
	if was, _ := s.Peek(r.Spec.Name); !s.held.thin.Load() || !r.NeedsHeldFloor(was.Cluster) {
		return nil
	}
	err := s.held.await(ctx, s.cache.version())
	if wait := s.Waits(); wait != nil {
		return fmt.Errorf("the ledger %s", wait)
	}
	return err
}

// awaitHeld holds back a record that has a decision which the cache has yet to show.
func (s *Store) awaitHeld(ctx context.Context, r Record) error {
	if was, _ := s.Peek(r.Spec.Name); was.Version >= r.Version || !r.NeedsHeldFloor(was.Cluster) {
		return nil
	}
	return s.held.await(ctx, int64(r.Version))
}
