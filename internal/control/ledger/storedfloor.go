package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

// The backup store holds the ledger's floor too (rule 17). It remembers a decision that the machines in
// reach did not hear of, as when a site loses one of two zones and then the other.

// storeTimeout bounds a call to the store, and so how long one that hangs holds up a start.
const storeTimeout = 3 * time.Second

// storedFloors is one run of etcd's knowledge of the store.
type storedFloors struct {
	// asked is closed when the first try to read them has ended.
	asked chan struct{}
	// sent is the last decision for whose sake the store was called.
	sent atomic.Int64

	mu     sync.Mutex
	listed bool
	// unread are those of the first listing that have yet to be read. Any that comes later is from this run's time.
	unread []fleet.OperatorID
	found  []fleet.LedgerFloor
}

// floors are those read so far. They can judge only a history that is read afterwards.
func (s *storedFloors) floors() []fleet.LedgerFloor {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.found)
}

// knows reports whether an operator's floor has been read, or it is known to have none.
func (s *storedFloors) knows(by fleet.OperatorID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed && !slices.Contains(s.unread, by)
}

// read fails unless it has them all. Each counts as soon as it is read, so one that fails or hangs hides no other.
func (s *storedFloors) read(ctx context.Context, store *backup.Store, id fleet.ID) error {
	owners, err := store.LedgerFloorOwners(ctx, id)
	if err != nil {
		return err
	}
	s.mu.Lock()
	if s.listed {
		owners = slices.DeleteFunc(owners, func(by fleet.OperatorID) bool { return !slices.Contains(s.unread, by) })
	}
	s.listed, s.unread = true, slices.Clone(owners)
	s.mu.Unlock()
	failures := make([]error, len(owners))
	var reading sync.WaitGroup
	for i, by := range owners {
		reading.Go(func() {
			floor, err := store.LedgerFloor(ctx, id, by)
			s.mu.Lock()
			defer s.mu.Unlock()
			if at := slices.Index(s.unread, by); err != nil {
				failures[i] = fmt.Errorf("the floor of %s: %w", by, err)
			} else if at >= 0 {
				s.unread, s.found = slices.Delete(s.unread, at, at+1), append(s.found, floor)
			}
		})
	}
	reading.Wait()
	return errors.Join(failures...)
}

// keepStored reads the floors once, and then raises this operator's past each decision.
func (c *confirmation) keepStored(ctx context.Context) {
	s, stored := c.store, &c.stored
	unread := c.readStoredBriefly(ctx)
	close(stored.asked)
	var patient sync.WaitGroup
	defer patient.Wait()
	if unread != nil {
		patient.Go(func() { c.awaitStored(ctx) })
	}
	var holds int64
	var failed time.Time
	for pause(ctx, exchangeEvery) {
		wanted := s.held.latest()
		// A store that fails is spared, unless a new decision may be waiting.
		if stored.knows(s.replica.self) && holds >= wanted || wanted <= stored.sent.Load() && time.Since(failed) < storeTimeout {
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
	for c.readStored(ctx) != nil && pause(ctx, storeTimeout) { //nolint:revive // the conditions do the work
	}
}

func (c *confirmation) readStoredBriefly(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.store.storeTimeout)
	defer cancel()
	return c.readStored(ctx)
}

func (c *confirmation) readStored(ctx context.Context) error {
	return c.stored.read(ctx, c.store.surveyor.Backups, c.store.replica.credentials.Fleet)
}

// raiseStored never replaces a floor that it has not read, or that the ledger lacks.
func (c *confirmation) raiseStored(ctx context.Context, behind bool) error {
	if self := c.store.replica.self; !c.stored.knows(self) {
		if err := c.readStoredBriefly(ctx); !c.stored.knows(self) {
			return err
		}
	}
	if !behind {
		return nil
	}
	floors := c.stored.floors()
	h, _, err := c.read(ctx)
	if err == nil {
		err = c.stopIfOld(h.JudgeStored(floors), storeSays)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.store.storeTimeout)
	defer cancel()
	return c.store.surveyor.Backups.PutLedgerFloor(ctx, c.store.replica.self, h.Floor())
}
