package ledger

import (
	"context"
	"fmt"
	"sync"
)

// A copy of the ledger that lacks a decision passes for current unless machines hold a floor from after it
// (rule 17). So a decision whose loss could cost a write is shown to nobody until they have been told:
// not to its writer, not by Get and not in the cache.

// held is how far the machines have been told of the ledger.
type held struct {
	mu              sync.Mutex
	through, wanted int64
	// advanced is closed and replaced when through rises.
	advanced chan struct{}
	// hurry asks for the floors to be raised now.
	hurry chan struct{}
}

func newHeld() *held { return &held{advanced: make(chan struct{}), hurry: make(chan struct{}, 1)} }

func (h *held) await(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		h.mu.Lock()
		reached, advanced, news := h.through >= revision, h.advanced, revision > h.wanted
		h.wanted = max(h.wanted, revision)
		h.mu.Unlock()
		if reached {
			return nil
		} else if news {
			h.ask()
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("the machines that hold the ledger's floor have yet to hear of a change: %w", ctx.Err())
		}
	}
}

// latest is the revision of the last decision that anyone has asked about.
func (h *held) latest() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.wanted
}

func (h *held) ask() {
	select {
	case h.hurry <- struct{}{}:
	default:
	}
}

// advance notes how far the machines have been told, after a call that told one of them of the revision sent.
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

// awaitHeld holds back a record that has a decision which the cache has yet to show.
func (s *Store) awaitHeld(ctx context.Context, r Record) error {
	if was, _ := s.Peek(r.Spec.Name); was.Version >= r.Version || !r.NeedsHeldFloor(was.Cluster) {
		return nil
	}
	return s.held.await(ctx, int64(r.Version))
}
