package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/node/backup"
)

// The backup store is one of the places (rule 17). Each operator has a floor of its own there, so that none lowers another's.

const (
	// storeTimeout is how long a start waits for a store that it does not need.
	storeTimeout = 3 * time.Second
	// probeStoreEvery is how soon a ledger that can't spare the store learns that it is down.
	probeStoreEvery = 10 * time.Second
)

// storedFloors is one run of etcd's reading of the store.
type storedFloors struct {
	// asked is closed when the first try to read them has ended.
	asked chan struct{}

	mu     sync.Mutex
	listed bool
	// unread are those of the first listing that have yet to be read. Any that comes later is from this run's time.
	unread []fleet.OperatorID
	found  []fleet.LedgerFloor
}

// floors are those read so far, which can judge only a history that is read afterwards. whole is set once there is no other.
func (s *storedFloors) floors() (found []fleet.LedgerFloor, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.found), s.listed && len(s.unread) == 0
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

// readStoreAtStart reads the floors in the background, however slow the store is.
func (c *confirmation) readStoreAtStart(ctx context.Context) {
	c.stored.asked = make(chan struct{})
	if c.store.surveyor.Backups == nil {
		close(c.stored.asked)
		return
	}
	c.calls.Go(func() {
		err := c.readStoredBriefly(ctx)
		close(c.stored.asked)
		for err != nil && pause(ctx, chooseEvery) {
			err = c.readStored(ctx)
		}
	})
}

func (c *confirmation) readStoredBriefly(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.store.storeTimeout)
	defer cancel()
	return c.readStored(ctx)
}

func (c *confirmation) readStored(ctx context.Context) error {
	return c.stored.read(ctx, c.store.surveyor.Backups, c.store.replica.credentials.Fleet)
}

// keepStored raises this operator's floor past each decision. Only a ledger with no place to spare hurries the store.
func (c *confirmation) keepStored(ctx context.Context) {
	s := c.store
	for s.surveyor.Backups != nil && ctx.Err() == nil {
		v, err := c.raiseStored(ctx)
		c.holders.note(place.TheStore, v.history, v.history.Floor(), err)
		if err != nil {
			slog.Debug("the backup store does not have the ledger's floor", "error", err)
			s.held.ask()
			pause(ctx, chooseEvery)
			continue
		}
		c.advance(v)
		var probe <-chan time.Time
		if v.places.HasSpare() {
			pause(ctx, exchangeEvery)
		} else {
			probe = time.After(probeStoreEvery)
		}
		select {
		case <-s.held.wantedAfter(v.history.Revision):
		case <-probe:
		case <-ctx.Done():
		}
	}
}

// raiseStored never replaces a floor that it has not read, or that the ledger lacks.
func (c *confirmation) raiseStored(ctx context.Context) (view, error) {
	if self := c.store.replica.self; !c.stored.knows(self) {
		if err := c.readStoredBriefly(ctx); !c.stored.knows(self) {
			return view{}, err
		}
	}
	v, err := c.judge(ctx)
	if err != nil {
		return v, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return v, c.store.surveyor.Backups.PutLedgerFloor(ctx, c.store.replica.self, v.history.Floor())
}
