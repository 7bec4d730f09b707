package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// The backup store is one of the places (rule 17). Each operator has a floor of its own there, so that none lowers another's.

// storeTimeout is how long a start waits for a store that it does not need.
const storeTimeout = 3 * time.Second

// storedFloors is one run of etcd's reading of the store.
type storedFloors struct {
	// asked is closed when the first try to read them has ended.
	asked chan struct{}
	// written is the floor that this run last wrote. Only one call to the store is made at a time.
	written fleet.LedgerFloor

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

// holdInStore writes the floor that a start reads and, if the store can be sealed, the chain that a survivor does.
func (c *confirmation) holdInStore(ctx context.Context, req api.HoldRequest, sealable bool) (reply api.Holding, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply.Floor = req.History.Floor()
	var beside errgroup.Group
	if floor := reply.Floor; !sealable || floor != c.stored.written {
		beside.Go(func() error { return c.raiseStored(ctx, floor) })
	}
	if sealable {
		reply, err = c.store.chains.hold(ctx, req)
		if errors.Is(err, errChainMoved) { // perhaps by this operator's own seal
			reply, err = c.store.chains.hold(ctx, req)
		}
	}
	err = errors.Join(err, beside.Wait())
	if err != nil {
		slog.Debug("the backup store does not have the ledger's floor", "error", err)
	}
	return reply, err
}

// raiseStored never replaces a floor that it has not read, or that the ledger lacks.
func (c *confirmation) raiseStored(ctx context.Context, floor fleet.LedgerFloor) error {
	if self := c.store.replica.self; !c.stored.knows(self) {
		if err := c.readStoredBriefly(ctx); !c.stored.knows(self) {
			return err
		}
	}
	if c.stored.written == (fleet.LedgerFloor{}) {
		if _, err := c.judge(ctx); err != nil {
			return err
		}
	}
	err := c.store.surveyor.Backups.PutLedgerFloor(ctx, c.store.replica.self, floor)
	if err == nil {
		c.stored.written = floor
	}
	return err
}
