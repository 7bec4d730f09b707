package ledger

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
)

// The backup store holds the ledger's floor too (rule 17). It remembers a decision that the machines in
// reach did not hear of, as when a site loses one of two zones and then the other.

// storeTimeout bounds a call to the store, and so how long one that hangs holds up a start.
const storeTimeout = 3 * time.Second

// storedFloors is one run of etcd's knowledge of the store.
type storedFloors struct {
	// asked is closed when the first try to read them has ended. found is nil until one succeeds.
	asked chan struct{}
	found atomic.Pointer[[]fleet.LedgerFloor]
	// sent is the last decision for whose sake the store was called.
	sent atomic.Int64
}

func (s *storedFloors) floors() []fleet.LedgerFloor {
	if found := s.found.Load(); found != nil {
		return *found
	}
	return nil
}

// keepStored reads the floors once, and then raises this operator's past each decision.
func (c *confirmation) keepStored(ctx context.Context) {
	s, stored := c.store, &c.stored
	_ = c.readStoredBriefly(ctx) // it is tried again below
	close(stored.asked)
	var patient sync.WaitGroup
	defer patient.Wait()
	patient.Go(func() { c.awaitStored(ctx) })
	var holds int64
	var failed time.Time
	for pause(ctx, exchangeEvery) {
		wanted := s.held.latest()
		// A store that fails is spared, unless a new decision may be waiting.
		if stored.found.Load() != nil && holds >= wanted || wanted <= stored.sent.Load() && time.Since(failed) < storeTimeout {
			continue
		}
		if err := c.raiseStored(ctx, wanted > holds); err != nil {
			slog.Debug("the backup store does not have the ledger's floor", "error", err)
			failed = time.Now()
		} else {
			holds = wanted
		}
		if ctx.Err() == nil { // or else the call was not given its time
			stored.sent.Store(wanted)
			s.held.ask()
		}
	}
}

// awaitStored reads the floors however slow the store is. Nothing waits for it.
func (c *confirmation) awaitStored(ctx context.Context) {
	for c.stored.found.Load() == nil && c.readStored(ctx) != nil && pause(ctx, storeTimeout) { //nolint:revive // the conditions do the work
	}
}

func (c *confirmation) readStoredBriefly(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.store.storeTimeout)
	defer cancel()
	return c.readStored(ctx)
}

func (c *confirmation) readStored(ctx context.Context) error {
	floors, err := c.store.surveyor.Backups.LedgerFloors(ctx, c.store.replica.credentials.Fleet)
	if err == nil {
		c.stored.found.CompareAndSwap(nil, &floors) // a later reading may have this run's own
	}
	return err
}

// raiseStored never replaces a floor that it has not read, or that the ledger lacks.
func (c *confirmation) raiseStored(ctx context.Context, behind bool) error {
	if c.stored.found.Load() == nil {
		if err := c.readStoredBriefly(ctx); err != nil {
			return err
		}
	}
	if !behind {
		return nil
	}
	h, _, err := c.read(ctx)
	if err == nil {
		err = c.stopIfOld(h.JudgeStored(c.stored.floors()), storeSays)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.store.storeTimeout)
	defer cancel()
	return c.store.surveyor.Backups.PutLedgerFloor(ctx, c.store.replica.self, h.Floor())
}
