package keeper

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

const (
	// ExpectPatience is how long a member's link waits for an answer that was asked for ahead of it, from one operator.
	ExpectPatience = 250 * time.Millisecond
	// expectFor is how long a mirror is kept in memory if its member never comes. Its decision has then been lost.
	expectFor = time.Minute
)

// expectation is a mirror's until its member comes. answered is closed when its question has ended.
type expectation struct {
	since    time.Time
	answered chan struct{}
}

// Expect makes a mirror that is about to go on record, and asks about it, so that its member need not wait for that.
// The question must be answered from a read of the ledger that begins after it is asked (rule 12).
func (k *Keeper) Expect(ctx context.Context, ref mirror.Ref, ask func(context.Context, mirror.Ref) (mirror.Standing, error)) error {
	if !validID.MatchString(string(ref.ID)) {
		return fleet.Refuse(fleet.Invalid, "%q is no mirror's ID", ref.ID)
	}
	if k.find(ref.ID) != nil {
		return nil
	}
	m, expected := k.make(ref), &expectation{time.Now(), make(chan struct{})}
	m.expected.Store(expected)
	go func() {
		defer close(expected.answered)
		standing, err := ask(ctx, ref)
		m.mu.Lock()
		defer m.mu.Unlock()
		if err == nil && m.ref == ref && !m.live.Live {
			m.live = standing
		}
	}()
	return nil
}

// awaitExpected ends the expectation, if there is one.
func (m *kept) awaitExpected() {
	if expected := m.expected.Swap(nil); expected != nil {
		select {
		case <-expected.answered:
		case <-time.After(ExpectPatience):
		}
	}
}

// neverCame reports whether the mirror was expected in vain.
func (m *kept) neverCame() bool {
	expected := m.expected.Load()
	m.mu.Lock()
	defer m.mu.Unlock()
	return expected != nil && time.Since(expected.since) > expectFor && m.link == nil && len(m.segments) == 0
}
