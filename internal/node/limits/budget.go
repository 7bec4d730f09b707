package limits

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// Budget bounds the bytes of replies that are being made or sent. A reply's size is known only once it
// is made, and may be beyond any limit. So one may begin whenever less than the limit is held, in the order of arrival.
type Budget struct {
	limit int64
	// turn is held by the first of those that wait.
	turn    *semaphore.Weighted
	waiting atomic.Int64

	mu   sync.Mutex
	held int64
	// fell is set while that one waits, and is closed when less than the limit is held.
	fell chan struct{}
}

// NewBudget returns one with nothing held.
func NewBudget(limit int64) *Budget { return &Budget{limit: limit, turn: semaphore.NewWeighted(1)} }

// Share is what one reply holds of a budget.
type Share struct {
	of       *Budget
	bytes    int64
	released bool
}

// Take waits for room, and then holds the most that the reply may need.
func (b *Budget) Take(ctx context.Context, most int64) (*Share, error) {
	b.waiting.Add(1)
	defer b.waiting.Add(-1)
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.turn.Release(1)
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.held >= b.limit {
		fell := make(chan struct{})
		b.fell = fell
		b.mu.Unlock()
		select {
		case <-fell:
		case <-ctx.Done():
		}
		b.mu.Lock()
		b.fell = nil
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	b.held += most
	return &Share{of: b, bytes: most}, nil
}

// Resize gives the reply's true size.
func (s *Share) Resize(bytes int64) { s.set(bytes, false) }

// Release may be called more than once.
func (s *Share) Release() { s.set(0, true) }

func (s *Share) set(bytes int64, last bool) {
	b := s.of
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.released {
		return
	}
	b.held += bytes - s.bytes
	s.bytes, s.released = bytes, last
	if b.held < b.limit && b.fell != nil {
		close(b.fell)
		b.fell = nil
	}
}

// Wanted reports whether another reply waits for room.
func (s *Share) Wanted() bool {
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	return s.of.fell != nil
}

// Spent reports whether a reply would have to wait now.
func (b *Budget) Spent() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.held >= b.limit || b.waiting.Load() > 0
}
